"""The state of a subscription. It does no I/O."""

import math
import time
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from ._errors import NotAppliedError, convert_error
from ._policy import Attempt, Failure, Policy, Steps, compute_backoff
from ._refusals import RefusalTracker
from ._requests import Request, format_path
from .models import Change

_SILENCE_TIMEOUT = 5.0  # A node sends a line each second, and needs up to 2 s to replace a failed replica.
_FINAL_CODES = ("offset_not_retained", "snapshot_interrupted")


@dataclass(frozen=True, kw_only=True)
class FeedOptions:
    """Selects the changes of a subscription."""

    start: str = "first"
    """`first`, `oldest`, `latest`, `snapshot`, a `ChangeBatch.next_offset` or a `SeatMap.offset`.

    `first` fails if earlier changes than the oldest retained one are gone.
    """
    follow: bool = True
    """With False, the subscription ends after the changes that were acknowledged before it began."""
    shows: Sequence[int] | None = None
    operations: Sequence[str] | None = None
    partition: tuple[int, int] | None = None
    """The index of this consumer's partition, and the partition count."""
    labels: bool = False
    consumer: str | None = None
    """The name under which the replicas report the lag."""


@dataclass(frozen=True)
class ChangeBatch:
    """Consecutive changes. A batch may be empty and only advance `next_offset`."""

    changes: Sequence[Change]
    next_offset: str | None
    """The start that resumes after this batch. It is None until the end of a snapshot."""


class _Notice(msgspec.Struct):
    next_offset: str | None = None
    end: bool = False
    waiting: bool = False
    gateways: str = ""
    error: str | None = None
    message: str = ""


_CHANGE_DECODER = msgspec.json.Decoder(Change)
_NOTICE_DECODER = msgspec.json.Decoder(_Notice)


def _join_values(separator: str, values: Sequence[object] | None) -> str | None:
    return None if values is None else separator.join(map(str, values))


class Feed:
    def __init__(self, policy: Policy, options: FeedOptions) -> None:
        self._policy = policy
        self._options = options
        self._next_offset: str | None = None
        self._has_delivered = False
        self._partial_line = b""
        self._failure_count = 0
        self._refusals = RefusalTracker()
        self._pinned_id = policy.get_pinned_id()
        self._deadline = math.inf
        self._stream_failure: Failure | None = None
        self.is_complete = False

    def begin_stream(self) -> Steps[Attempt]:
        policy, options = self._policy, self._options
        policy.check_open()
        yield from policy.discover_gateways(math.inf)
        yield from policy.follow_restored_cluster(math.inf)
        self._discard_outdated_refusals()
        self._partial_line, self._stream_failure = b"", None
        start = self._next_offset or options.start
        path = format_path(
            "changes",
            **{"from": None if start == "first" else start},  # Without it, a node of 0.6 serves the stream too.
            follow=str(options.follow).lower(),
            labels=str(options.labels).lower(),
            show=_join_values(",", options.shows),
            operation=_join_values(",", options.operations),
            partition=_join_values("/", options.partition),
            consumer=options.consumer,
        )
        request = Request(path, bytes, min_silence_timeout=_SILENCE_TIMEOUT)
        return policy.build_attempt(policy.directory.current_node, request, math.inf)

    def _discard_outdated_refusals(self) -> None:
        """Any call or subscription of the client may have changed the pinned cluster."""
        if (pinned_id := self._policy.get_pinned_id()) != self._pinned_id:
            self._pinned_id, self._refusals = pinned_id, RefusalTracker()

    def parse_chunk(self, attempt: Attempt, chunk: bytes) -> ChangeBatch | None:
        self._policy.check_open()
        *lines, self._partial_line = (self._partial_line + chunk).split(b"\n")
        changes = []
        next_offset = self._next_offset
        for line in lines:
            if b'"operation":' in line:  # Within a string, the quotation marks would be escaped.
                change = _CHANGE_DECODER.decode(line)
                changes.append(change)
                self._failure_count = 0
                if change.offset is not None:
                    prefix, _, index = change.offset.rpartition("-")
                    next_offset = f"{prefix}-{int(index) + 1}"
                continue
            notice = _NOTICE_DECODER.decode(line)
            next_offset = notice.next_offset or next_offset
            self.is_complete = notice.end
            self._policy.compare_gateway_digest(attempt.node, notice.gateways)
            if notice.error is not None:
                self._stream_failure = Failure(notice.error, notice.message, False, notice.error not in _FINAL_CODES)
            elif not notice.waiting:
                self._failure_count = 0
        if not changes and next_offset == self._next_offset:
            return None
        self._next_offset, self._has_delivered = next_offset, True
        return ChangeBatch(changes, next_offset)

    def handle_failure(self, attempt: Attempt, failure: Failure | None) -> float:
        """Returns the seconds until the next stream, or raises. `failure` is None if the node ended the stream."""
        self._policy.check_open()
        failure = self._stream_failure or failure or Failure("unreachable", "the node ended the stream", False)
        if not failure.is_transient:
            raise convert_error(failure.code, failure.message)
        if not failure.retry_after:
            self._policy.directory.leave_node(attempt.node)
        if self._has_delivered and self._next_offset is None:
            raise NotAppliedError("snapshot_interrupted", failure.message)
        if self._failure_count == 0:
            self._deadline = self._policy.compute_deadline(None)
            self._refusals = RefusalTracker()
        self._failure_count += 1
        self._refusals.record_failure(attempt.node.address, failure.code, failure.message, failure.history)
        self._discard_outdated_refusals()  # This includes `failure` if its attempt had the earlier ID.
        refusals = self._refusals
        self._policy.follow_restore(refusals)
        delay = failure.retry_after or compute_backoff(self._failure_count)
        is_overdue = time.monotonic() + delay >= self._deadline
        if refusals.refusal and (is_overdue or refusals.have_all_failed(self._policy.directory.nodes)):
            raise NotAppliedError(*refusals.refusal)
        if is_overdue:
            raise NotAppliedError(failure.code if failure.retry_after else "timeout", failure.message)
        return delay
