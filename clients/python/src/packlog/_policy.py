"""Retries, failover and outcomes. It does no I/O, so the blocking and the asyncio client share it."""

import math
import os
import random
import time
from collections.abc import Generator, Sequence
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from ._admission import CallWindow, Ticket, Wait
from ._credential import load_credential
from ._directory import Directory, Node
from ._errors import NotAppliedError, OutcomeUnknownError, RejectionError, convert_error
from ._fencing import TOKEN_HEADER, FencingToken, TokenSource
from ._history import HISTORY_HEADER, HistoryTracker
from ._refusals import RefusalTracker
from ._requests import LINEAGE_REQUEST, Lineage, Request, build_fence, build_read
from .models import GatewayList

T = TypeVar("T")

DEFAULT_TIMEOUT = 30.0
IDLE_TIMEOUT = 60.0  # A node closes an idle connection after 120 s.
_MAX_TIMEOUT = 600.0  # The shortest idempotency_key_window.
_DISCOVERY_INTERVAL = 60.0
_DISCOVERY_RETRY_INTERVAL = 1.0
_REFRESH_INTERVAL = 2.0
_IDLE_REFRESH_INTERVAL = 10.0
GATEWAYS_HEADER = "Packlog-Gateways"
_GATEWAYS_REQUEST = build_read(GatewayList, "gateways")
_CLUSTER_HEADER = "Packlog-Cluster"
_TIMEOUT_HEADER = "Packlog-Timeout-Ms"
_MAX_RESPONSE_MARGIN = 0.05
_MAX_TIME_RESERVE = 0.25
_OVERLOAD_CODES = ("overloaded", "deadline_exceeded")
_MAX_ROUND_SIZE = 3
_MIN_BACKOFF = 0.05
_MAX_BACKOFF = 1.0
_POLL_INTERVAL = 0.01
_MAX_POLL_DELAY = 1.0
_LINEAGE_CHECK_TIMEOUT = 60.0


@dataclass(slots=True)
class Attempt:
    node: Node
    method: str
    path: str
    headers: dict[str, str]
    body: bytes | None
    silence_timeout: float
    is_shortened: bool = False
    """Whether the call's deadline has shortened silence_timeout."""

    def has_node_failed(self, error: Exception) -> bool:
        """A shortened timeout says nothing about the other connections, and new ones would cost handshakes."""
        return not (self.is_shortened and isinstance(error, TimeoutError))


@dataclass(slots=True)
class Response:
    status_code: int
    retry_after: str
    body: bytes
    history: str = ""
    gateway_digest: str = ""


@dataclass(slots=True)
class Failure:
    """The end of an attempt without a result."""

    code: str
    message: str
    may_apply: bool
    is_transient: bool = True
    is_silence: bool = False
    retry_after: float = 0.0
    """Is positive if the same node takes the request after that many seconds."""
    overload_delay: float = 0.0
    """Is positive if the node is overloaded. Another node may take the request earlier."""
    history: str = ""
    """The header of a node that serves another history."""
    excludes_earlier_attempts: bool = False
    """Whether the idempotency key records this rejection."""


@dataclass(slots=True)
class BackgroundTask:
    """Runs on its own thread or asyncio task, and may outlast the call."""

    steps: "Steps[None]"


Steps = Generator[Attempt | BackgroundTask | Wait | float, Response | Failure | None, T]
"""A call. It yields each attempt to send, a task to start, a wait for a slot, or the seconds to sleep."""


@dataclass(slots=True)
class _LineageCheck:
    end_time: float
    """The deadline while the check runs, and a past time afterwards."""
    process_id: int
    """The process that runs the check. A forked child does not inherit its thread."""


@dataclass(slots=True)
class _CallState:
    window: CallWindow
    ticket: Ticket
    deadline: float
    attempt_deadline: float
    """A later attempt would probably be abandoned."""
    open_token: FencingToken | None = None
    """The token of the last attempt that may apply later. Any earlier token has been fenced."""


class _ErrorBody(msgspec.Struct):
    error: str
    message: str
    outcome: str
    final: bool = False


_ERROR_DECODER = msgspec.json.Decoder(_ErrorBody)


def describe_exception(attempt: Attempt, error: Exception, *, may_apply: bool) -> Failure:
    if isinstance(error, TimeoutError):
        message = f"{attempt.node.address} was silent for {attempt.silence_timeout:.3g} s"
        return Failure("timeout", message, may_apply, is_silence=True)
    return Failure("unreachable", f"{attempt.node.address}: {type(error).__name__}: {error}", may_apply)


def compute_backoff(round_count: int) -> float:
    return min(_MIN_BACKOFF * 2.0 ** min(round_count - 1, 10), _MAX_BACKOFF) * random.uniform(0.5, 1)


class Policy:
    def __init__(
        self,
        addresses: Sequence[str],
        credential_file: str | os.PathLike[str] | None,
        timeout: float,
        silence_timeout: float,
        disable_discovery: bool,
        window: CallWindow,
    ) -> None:
        self._window = window
        self.timeout = timeout
        self.compute_deadline(timeout)
        self.directory = Directory(addresses, silence_timeout)
        credential = None if credential_file is None else load_credential(credential_file)
        self.credential = credential
        self.is_closed = False
        self._headers = {"Content-Type": "application/json", "Accept-Encoding": "gzip"}
        if credential:
            self._headers["Authorization"] = f"Bearer {credential.token}"
        self._histories = HistoryTracker()
        self._tokens = TokenSource()
        self._has_reached_cluster = False
        self._has_discovered = False
        self._discovery_time = math.inf if disable_discovery else -math.inf
        self._refresh_time = math.inf if disable_discovery else time.monotonic() + _REFRESH_INTERVAL
        self._gateway_digest = ""
        self._activity_time = time.monotonic()
        self._node_with_other_gateways: Node | None = None
        self._node_with_other_cluster: Node | None = None
        self._lineage_check = _LineageCheck(-math.inf, os.getpid())

    def compute_deadline(self, timeout: float | None) -> float:
        if timeout is not None and not 0 < timeout <= _MAX_TIMEOUT:
            raise ValueError(f"timeout is {timeout}, expected more than 0 and at most {_MAX_TIMEOUT:g} seconds")
        return time.monotonic() + (timeout or self.timeout)

    def check_open(self) -> None:
        if self.is_closed:
            raise NotAppliedError("closed", "the client is closed")

    def get_pinned_id(self) -> str | None:
        return self._headers.get(_CLUSTER_HEADER)

    def build_attempt(self, node: Node, request: Request[T], deadline: float) -> Attempt:
        headers = self._headers
        if history := self._histories.current:
            headers = headers | {HISTORY_HEADER: history}
        if request.idempotency_key is not None:
            headers = headers | {"Idempotency-Key": request.idempotency_key}
        full_timeout = max(self.directory.get_silence_timeout(), request.min_silence_timeout)
        timeout = max(min(full_timeout, deadline - time.monotonic()), 0.001)
        method = "GET" if request.body is None else "POST"
        return Attempt(node, method, request.path, headers, request.body, timeout, timeout < full_timeout)

    def check_history(self, node: Node, history: str) -> Failure | None:
        """Follows a fork, or returns why the client must discard a result whose header is `history`."""
        if self._histories.adopt_history(history, has_service=True):
            return None
        message = f"{node.address} serves history {history[:32]!r}, expected {self._histories.current[:32]}"
        return Failure("wrong_history", message, may_apply=True, history=history)

    def follow_restore(self, refusals: RefusalTracker) -> None:
        """Moves to another history that every node serves. A rehearsal may have the address of only some.

        No rehearsal answers a client that has TLS or a pinned cluster, so one round of failures suffices for that.
        """
        if self.credential or _CLUSTER_HEADER in self._headers:
            for history in refusals.list_histories(min(len(self.directory.nodes), _MAX_ROUND_SIZE)):
                if self._histories.adopt_history(history, has_service=False):
                    return
        elif history := refusals.find_common_history(self.directory.nodes):
            self._histories.adopt_history(history, has_service=False)

    def describe_response(self, node: Node, response: Response) -> Failure:
        """Takes a response that has no result."""
        try:
            body = _ERROR_DECODER.decode(response.body)
        except (msgspec.DecodeError, UnicodeDecodeError):
            message = f"{node.address} answered with status {response.status_code} and {response.body[:200]!r}"
            return Failure("unreachable", message, may_apply=True)
        self._has_reached_cluster = True
        if body.error == "wrong_cluster" and _CLUSTER_HEADER in self._headers:
            self._node_with_other_cluster = node
            self._discovery_time = min(self._discovery_time, time.monotonic() + _DISCOVERY_RETRY_INTERVAL)
        is_transient = response.status_code >= 500 or response.status_code in (401, 421, 429)
        failure = Failure(body.error, body.message, body.outcome != "not_applied", is_transient)
        failure.excludes_earlier_attempts = body.final
        if (mismatch := self.check_history(node, response.history)) and response.history:
            mismatch.may_apply = failure.may_apply
            return mismatch
        delay = max(int(response.retry_after) if response.retry_after.isdecimal() else 1, 1) * random.uniform(1, 1.5)
        if response.status_code == 429:
            failure.retry_after = delay
        elif body.error in _OVERLOAD_CODES:
            failure.overload_delay = delay
        return failure

    def _decode_answer(self, node: Node, request: Request[T], answer: Response | Failure | None) -> T | Failure:
        assert answer is not None
        if isinstance(answer, Failure):
            return answer
        self.compare_gateway_digest(node, answer.gateway_digest)
        try:
            result = request.decode(answer.body)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return self.describe_response(node, answer)
        except RejectionError:
            self._has_reached_cluster = True
            if mismatch := self.check_history(node, answer.history):
                return mismatch
            raise
        self._has_reached_cluster = True
        return self.check_history(node, answer.history) or result

    def discover_gateways(self, deadline: float) -> Steps[None]:
        """If it is due, reads the list of gateways from the preferred node, and returns to that node.

        After a failure, the next read comes soon and uses the current node.
        """
        if time.monotonic() < self._discovery_time:
            return
        self._discovery_time = time.monotonic() + _DISCOVERY_INTERVAL
        node = self.directory.get_preferred_node() if self._has_discovered else self.directory.current_node
        failure = yield from self._read_gateways(node, deadline)
        if failure and failure.is_transient:
            self.directory.leave_node(node)
            self._has_discovered = False
            self._discovery_time = time.monotonic() + _DISCOVERY_RETRY_INTERVAL
            return
        self._has_discovered = True
        self.directory.current_node = node

    def compare_gateway_digest(self, node: Node, digest: str) -> None:
        self._activity_time = time.monotonic()
        if digest and digest != self._gateway_digest:
            self._node_with_other_gateways = node

    def refresh_gateways(self, deadline: float, *, closes_connection: bool = False) -> Steps[None]:
        """Reads the list of gateways from a node whose digest has differed, unless it has done so recently."""
        if (node := self._node_with_other_gateways) and time.monotonic() >= self._refresh_time:
            self._refresh_time = time.monotonic() + _REFRESH_INTERVAL
            yield from self._read_gateways(node, deadline, closes_connection=closes_connection)

    def compute_idle_delay(self) -> float:
        """Returns the seconds until `refresh_idle_gateways` is due."""
        return self._activity_time + _IDLE_REFRESH_INTERVAL - time.monotonic()

    def refresh_idle_gateways(self) -> Steps[None]:
        """Reads the list of gateways from the first node that answers, if that is due."""
        if self.compute_idle_delay() > 0:
            return
        self._activity_time = time.monotonic()
        # A client without a digest has no discovery, or has not reached a node.
        for _ in range(min(len(self.directory.nodes), _MAX_ROUND_SIZE) if self._gateway_digest else 0):
            node = self.directory.current_node
            failure = yield from self._read_gateways(node, math.inf, closes_connection=True)
            if failure is None or failure.retry_after or self.is_closed:
                return
            self.directory.leave_node(node)

    def _read_gateways(self, node: Node, deadline: float, *, closes_connection: bool = False) -> Steps[Failure | None]:
        # The call keeps at least half of its time.
        attempt = self.build_attempt(node, _GATEWAYS_REQUEST, (time.monotonic() + deadline) / 2)
        if closes_connection:  # An idle connection would count toward a limit of connections.
            attempt.headers = attempt.headers | {"Connection": "close"}
        response = yield attempt
        answer = self._decode_answer(node, _GATEWAYS_REQUEST, response)
        self._node_with_other_gateways = None
        if isinstance(answer, Failure):
            return answer
        assert isinstance(response, Response)
        self._gateway_digest = response.gateway_digest
        self._headers = self._headers | {_CLUSTER_HEADER: answer.cluster_id}
        if answer.own_address == node.address:  # Otherwise a proxy or NAT may hide the listed addresses.
            self.directory.set_gateways(answer.gateways)
        return None

    def follow_restored_cluster(self, deadline: float, *, is_refused: bool = False) -> Steps[None]:
        """After `wrong_cluster`, waits for the shared check of the lineage.

        `deadline` limits only the wait, because a shortened probe would take a slow node for a silent one.
        """
        refusing_node = self._node_with_other_cluster
        if refusing_node is None and not is_refused:
            return
        check = self._lineage_check
        if check.process_id != os.getpid():
            check = _LineageCheck(-math.inf, os.getpid())
        if refusing_node and time.monotonic() >= check.end_time:
            check = self._lineage_check = _LineageCheck(time.monotonic() + _LINEAGE_CHECK_TIMEOUT, os.getpid())
            yield BackgroundTask(self._run_lineage_check(check, refusing_node))
        self._node_with_other_cluster = None
        deadline = (time.monotonic() + deadline) / 2  # The call keeps at least half of its time.
        while not self.is_closed and (remaining_time := min(deadline, check.end_time) - time.monotonic()) > 0:
            yield min(remaining_time, _POLL_INTERVAL)

    def _run_lineage_check(self, check: _LineageCheck, refusing_node: Node) -> Steps[None]:
        """Pins the cluster of `refusing_node` and moves there.

        The cluster must have replaced the pinned one and continue its history, and no address may have another.
        """
        try:
            pinned_id = self._headers[_CLUSTER_HEADER]
            successor = yield from self._fetch_successor(refusing_node, pinned_id, check.end_time)
            if (
                successor
                and not self.is_closed
                and self._headers[_CLUSTER_HEADER] == pinned_id
                and self._histories.is_continued_by([successor.history, *successor.earlier_histories])
                and self._histories.adopt_history(successor.history, has_service=False)
            ):
                self._headers = self._headers | {_CLUSTER_HEADER: successor.cluster_id}
                self.directory.current_node = refusing_node
        finally:
            check.end_time = -math.inf

    def _fetch_successor(self, refusing_node: Node, pinned_id: str, deadline: float) -> Steps[Lineage | None]:
        """Returns the lineage of `refusing_node` if it has replaced `pinned_id` and no node has another cluster."""
        answers: list[Lineage | Failure | None] = []
        yield from self._probe_lineage(refusing_node, answers)
        successor = answers.pop()
        if not isinstance(successor, Lineage) or pinned_id not in successor.replaced_cluster_ids:
            return None
        nodes = [node for node in self.directory.nodes.values() if node is not refusing_node]
        poll_time = time.monotonic()
        for node in nodes:
            yield BackgroundTask(self._probe_lineage(node, answers))
        for index in range(len(nodes)):
            while len(answers) <= index:
                yield _POLL_INTERVAL
                previous_time, poll_time = poll_time, time.monotonic()
                # While the event loop or the process is paused, the probe of a running node can time out.
                if self.is_closed or poll_time > min(deadline, previous_time + _MAX_POLL_DELAY):
                    return None
            if not isinstance(answer := answers[index], Failure) and not (
                answer and answer.cluster_id == successor.cluster_id and pinned_id in answer.replaced_cluster_ids
            ):
                return None
        return successor

    def _probe_lineage(self, node: Node, answers: list[Lineage | Failure | None]) -> Steps[None]:
        """Appends one element to `answers`, which is None for a response without a lineage."""
        attempt = self.build_attempt(node, LINEAGE_REQUEST, math.inf)
        attempt.headers = {
            name: value for name, value in attempt.headers.items() if name not in (_CLUSTER_HEADER, HISTORY_HEADER)
        }
        answer = yield attempt
        if isinstance(answer, Failure) and answer.may_apply and not answer.is_silence:
            answer = yield attempt  # A running node may have closed the pooled connection. This one is new.
        try:
            answers.append(LINEAGE_REQUEST.decode(answer.body) if isinstance(answer, Response) else answer)
        except (msgspec.DecodeError, UnicodeDecodeError):
            answers.append(None)

    def run_call(self, request: Request[T], deadline: float) -> Steps[T]:
        """The caller must close the generator if it stops early."""
        self.check_open()
        self._activity_time = time.monotonic()
        reserve = min((deadline - self._activity_time) / 4, _MAX_TIME_RESERVE)
        window = self._window = self._window.get_process_window()
        ticket = Ticket(request.reservation_ids, request.is_urgent, deadline - 2 * reserve)
        state = _CallState(window, ticket, deadline, deadline - reserve)
        window.add_ticket(ticket)
        try:
            yield from self.discover_gateways(deadline)
            yield from self.follow_restored_cluster(deadline)
            yield from self.refresh_gateways(deadline)
            if not (yield from window.acquire_slot(ticket)):
                self.check_open()
                raise NotAppliedError("timeout", "earlier calls filled max_call_count or had the same reservation")
            if not request.is_cached and (token := self._tokens.current).needs_fence:
                yield from self._send_attempts(build_fence(token.value), state)
                self._tokens.replace_token(token)
            return (yield from self._send_attempts(request, state))
        finally:
            if state.open_token:
                state.open_token.needs_fence = True
            window.remove_ticket(ticket)

    def _send_attempt(self, attempt: Attempt, request: Request[T], state: _CallState) -> Steps[T | Failure]:
        """Lets the node refuse the attempt before the socket's timeout, which would cost the connection."""
        timeout = attempt.silence_timeout - min(attempt.silence_timeout / 5, _MAX_RESPONSE_MARGIN)
        attempt.headers = attempt.headers | {_TIMEOUT_HEADER: str(math.ceil(timeout * 1000))}
        start_time = time.monotonic()
        response = yield attempt
        duration = time.monotonic() - start_time
        is_fast = duration < self.directory.get_silence_timeout() / 2
        try:
            answer = self._decode_answer(attempt.node, request, response)
        except RejectionError:
            state.window.record_result(is_fast=is_fast)
            raise
        if not isinstance(answer, Failure):
            state.window.record_result(is_fast=is_fast)
            return answer
        if answer.overload_delay and duration >= timeout / 2:  # The node has waited as long as a silent one.
            answer.is_silence, answer.overload_delay = True, 0
        if answer.is_transient:
            state.window.record_failure(state.ticket, is_overload=answer.is_silence or answer.overload_delay > 0)
        return answer

    def _send_attempts(self, request: Request[T], state: _CallState) -> Steps[T]:
        may_apply = False
        failure_count = silence_count = 0
        refusals = RefusalTracker()
        code, message = "timeout", "the timeout passed before the first attempt"
        delay = 0.0
        pinned_id = self._headers.get(_CLUSTER_HEADER)
        while not self.is_closed and time.monotonic() + delay < state.attempt_deadline:
            if delay:
                yield delay
                delay = 0
                continue  # The process may have been paused.
            if not state.ticket.has_slot:
                if (yield from state.window.acquire_slot(state.ticket)) or self.is_closed:
                    continue
                break
            node, token, earlier_token = self.directory.current_node, self._tokens.current, state.open_token
            attempt = self.build_attempt(node, request, state.deadline)
            if request.is_write:
                attempt.headers = attempt.headers | {TOKEN_HEADER: token.value}
                state.open_token = token
            try:
                answer = yield from self._send_attempt(attempt, request, state)
            except RejectionError as rejection:
                state.open_token = None if request.idempotency_key else earlier_token
                # Without a key, a rejection says nothing about the earlier copy.
                if may_apply and request.idempotency_key is None:
                    message = f"an earlier attempt may have applied, although {rejection.message}"
                    raise OutcomeUnknownError(rejection.code, message) from None
                raise
            if not isinstance(answer, Failure):
                state.open_token = None if request.idempotency_key else earlier_token
                return answer
            if answer.excludes_earlier_attempts:
                state.open_token = None
                raise convert_error(answer.code, answer.message)
            if not answer.may_apply:
                state.open_token = earlier_token
            may_apply |= request.is_write and answer.may_apply
            if answer.code == "fenced":
                self._tokens.replace_token(token)
                code, message = "timeout", answer.message
                continue
            code, message, delay = answer.code, answer.message, answer.retry_after
            if not answer.is_transient:
                break
            if answer.overload_delay:
                code, delay = "timeout", 0 if self.directory.leave_overloaded_node(node) else answer.overload_delay
            if answer.retry_after or answer.overload_delay:
                continue
            self.directory.leave_node(node)
            yield from self.follow_restored_cluster(state.deadline, is_refused=code == "wrong_cluster")
            if (current_id := self._headers.get(_CLUSTER_HEADER)) != pinned_id:  # The refusals are outdated.
                pinned_id = current_id
                code, refusals = "timeout", RefusalTracker()
                continue
            round_size = min(len(self.directory.nodes), _MAX_ROUND_SIZE)
            if answer.is_silence:
                silence_count += 1
                if silence_count % round_size == 0:
                    self.directory.raise_silence_timeout(attempt.silence_timeout)
            else:
                failure_count += 1
                if failure_count % round_size == 0:
                    delay = compute_backoff(failure_count // round_size)
            refusals.record_failure(node.address, code, message, answer.history)
            self.follow_restore(refusals)
            if refusals.have_all_failed(self.directory.nodes) and (refusals.refusal or not self._has_reached_cluster):
                code, message = refusals.refusal or (code, message)
                if not self.is_closed:
                    break
            code, message = refusals.refusal or ("timeout", message)
        else:
            if self.is_closed:
                code, message = "closed", "the client is closed"
        raise OutcomeUnknownError(code, message) if may_apply else convert_error(code, message)
