import gzip
import math
import os
import threading
import time
import weakref
import zlib
from collections.abc import Generator, Sequence
from contextlib import closing, suppress
from http.client import HTTPException, HTTPResponse
from typing import Self, TypeVar, cast
from uuid import UUID

import msgspec

from ._admission import DEFAULT_MAX_CALL_COUNT, CallWindow, Wait
from ._connections import ConnectionPool
from ._directory import DEFAULT_SILENCE_TIMEOUT
from ._exchange import exchange_messages
from ._feed import ChangeBatch, Feed, FeedOptions
from ._history import HISTORY_HEADER
from ._payment import build_confirmation, convert_payment_errors
from ._policy import DEFAULT_TIMEOUT, Attempt, BackgroundTask, Failure, Policy, Response, Steps, describe_exception
from ._requests import Request, build_chain, build_list, build_operation, build_read, build_seat_read
from ._seat_maps import merge_seat_maps
from .events import Event
from .models import Layout, Page, Reservation, Result, SeatDetail, SeatMap, Show, ShowAvailability, ShowPage

T = TypeVar("T")

_TRANSPORT_ERRORS = (OSError, HTTPException, EOFError, zlib.error, msgspec.DecodeError)


def _get_history(response: HTTPResponse) -> str:
    return response.headers.get(HISTORY_HEADER, "")


def _read_response(response: HTTPResponse) -> Response:
    body = response.read()
    if response.headers.get("Content-Encoding") == "gzip":
        body = gzip.decompress(body)
    return Response(response.status, response.headers.get("Retry-After", ""), body, _get_history(response))


class Client:
    """A blocking client. Share one between the threads of a process.

    `addresses` has the http_address of at least one node. `credential_file` enables TLS. `timeout` is the default
    limit of a call with all its attempts, in seconds. After `silence_timeout` seconds without an answer, a call tries
    another node. `disable_discovery` confines the client to `addresses`. At most `max_call_count` calls are in the
    network, each on its own connection. Further ones wait within their timeout.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        credential_file: str | os.PathLike[str] | None = None,
        *,
        timeout: float = DEFAULT_TIMEOUT,
        silence_timeout: float = DEFAULT_SILENCE_TIMEOUT,
        disable_discovery: bool = False,
        max_call_count: int = DEFAULT_MAX_CALL_COUNT,
    ) -> None:
        window = CallWindow(max_call_count, threading.Event)
        self._policy = Policy(addresses, credential_file, timeout, silence_timeout, disable_discovery, window)
        self._pool = ConnectionPool(self._policy.credential)
        self._disable_discovery = disable_discovery
        self._refreshing_process_id = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections. A running call ends after its current attempt."""
        self._policy.is_closed = True
        self._pool.close()

    def apply(self, event: Event, *, idempotency_key: str | None = None, timeout: float | None = None) -> Result:
        """Applies one event. The status is ok, repeated or already_applied; any other raises an error."""
        return self._call(build_operation(event, idempotency_key), timeout)

    def apply_all(
        self, events: Sequence[Event], *, idempotency_key: str | None = None, timeout: float | None = None
    ) -> list[Result]:
        """Applies 1 to 64 events as one chain: all of them or none."""
        return self._call(build_chain(events, idempotency_key), timeout)

    def confirm_payment(
        self, *, show: int, reservation_id: UUID, payment_id: UUID, timeout: float | None = None
    ) -> Result:
        """Sells the seats that a reservation holds in a show, with `payment_id` as the operation ID.

        The outcome describes the payment, with all its deliveries: capture it after a result, void it after
        RejectionError, and repeat the call after OutcomeUnknownError.
        """
        with convert_payment_errors():
            return self.apply(build_confirmation(show, reservation_id, payment_id), timeout=timeout)

    def get_reservation(self, reservation_id: UUID, *, timeout: float | None = None) -> Reservation:
        """Reads the seats of a reservation."""
        return self._call(build_read(Reservation, "reservations", reservation_id), timeout)

    def get_seat(
        self, show: int, section: str | int, seat: str | int, *, row: str | None = None, timeout: float | None = None
    ) -> SeatDetail:
        """Reads one seat. A string is a label, and an integer a section ID or a seat index."""
        return self._call(build_seat_read(show, section, seat, row), timeout)

    def get_show(self, show: int, *, timeout: float | None = None) -> Show:
        """Reads the settings of a show and the exact counts of its sections."""
        return self._call(build_read(Show, "shows", show), timeout)

    def get_show_availability(self, show: int, *, timeout: float | None = None) -> ShowAvailability:
        """Reads the cached counts by section and class. They may be as old as a seat map."""
        return self._call(build_read(ShowAvailability, "shows", show, "availability"), timeout)

    def get_layout(self, show: int, *, timeout: float | None = None) -> Layout:
        """Reads the rows, aisles and labels of a show. They may be 10 seconds old."""
        return self._call(build_read(Layout, "shows", show, "layout"), timeout)

    def get_seat_map(self, show: int, *, timeout: float | None = None) -> SeatMap:
        """Reads the state of every seat. It may lack the writes of the last `max_staleness_ms`."""
        return self._call(build_read(SeatMap, "shows", show, "seat-map"), timeout)

    def refresh_seat_map(self, previous: SeatMap, *, timeout: float | None = None) -> SeatMap:
        """Is `get_seat_map`, but transfers only the differences if the node still has `previous`."""
        request = build_read(SeatMap, "shows", previous.show, "seat-map", since=previous.offset)
        return merge_seat_maps(previous, self._call(request, timeout))

    def list_shows(
        self, *, cursor: str | None = None, limit: int | None = None, timeout: float | None = None
    ) -> ShowPage:
        """Reads one page of the shows."""
        return self._call(build_read(ShowPage, "shows", cursor=cursor, limit=limit), timeout)

    def list_reservations(
        self, show: int, *, cursor: str | None = None, limit: int | None = None, timeout: float | None = None
    ) -> Page:
        """Reads one page of the reservations of a show. It needs the consumer or admin role."""
        return self._call(build_list("shows", show, "reservations", cursor=cursor, limit=limit), timeout)

    def list_tickets(
        self, customer_id: UUID, *, cursor: str | None = None, limit: int | None = None, timeout: float | None = None
    ) -> Page:
        """Reads one page of the reservations of a customer."""
        return self._call(build_list("customers", customer_id, "tickets", cursor=cursor, limit=limit), timeout)

    def subscribe(self, options: FeedOptions) -> Generator[ChangeBatch, None, None]:
        """Yields changes in log order, without a gap or a duplicate. It needs the consumer or admin role."""
        feed = Feed(self._policy, options)
        while True:
            attempt = self._run_steps(feed.begin_stream())
            failure = None
            try:
                with closing(self._pool.acquire_connection(attempt)) as connection:
                    connection.request(attempt.method, attempt.path, headers=attempt.headers)
                    with connection.getresponse() as response:
                        if response.status != 200:
                            failure = self._policy.describe_response(attempt.node, _read_response(response))
                        while chunk := response.read1(1 << 16):
                            if failure := self._policy.check_history(attempt.node, _get_history(response)):
                                break
                            if batch := feed.parse_chunk(attempt, chunk):
                                yield batch
                            if feed.is_complete:
                                return
                            self._run_steps(self._policy.refresh_gateways(math.inf, closes_connection=True))
            except _TRANSPORT_ERRORS as error:
                failure = describe_exception(attempt, error, may_apply=False)
            self._pool.close_node_connections(attempt)
            time.sleep(feed.handle_failure(attempt, failure))

    def _call(self, request: Request[T], timeout: float | None) -> T:
        if self._refreshing_process_id != os.getpid() and not self._disable_discovery:  # A fork inherits no thread.
            self._refreshing_process_id = os.getpid()
            with suppress(RuntimeError):  # The process cannot start a thread, as during its exit.
                threading.Thread(target=Client._refresh_while_idle, args=(weakref.ref(self),), daemon=True).start()
        return self._run_steps(self._policy.run_call(request, self._policy.compute_deadline(timeout)))

    @staticmethod
    def _refresh_while_idle(reference: "weakref.ref[Client]") -> None:
        while (client := reference()) is not None and not client._policy.is_closed:
            client._run_steps(client._policy.refresh_idle_gateways())
            delay = client._policy.compute_idle_delay()
            del client
            time.sleep(max(delay, 0))

    def _run_steps(self, steps: Steps[T]) -> T:
        try:
            step = next(steps)
            while True:
                if isinstance(step, Attempt):
                    step = steps.send(self._send_attempt(step))
                elif isinstance(step, BackgroundTask):
                    with suppress(RuntimeError):  # Without a thread, the check of the lineage expires.
                        threading.Thread(target=self._run_steps, args=(step.steps,), daemon=True).start()
                    step = next(steps)
                elif isinstance(step, Wait):
                    cast(threading.Event, step.signal).wait(step.seconds)
                    step = next(steps)
                else:
                    time.sleep(step)
                    step = next(steps)
        except StopIteration as end:
            return cast(T, end.value)
        finally:
            steps.close()

    def _send_attempt(self, attempt: Attempt) -> Response | Failure:
        connection = None
        try:
            connection = self._pool.acquire_connection(attempt)
            response = exchange_messages(connection, attempt)
        except _TRANSPORT_ERRORS as error:
            if connection is not None:
                connection.close()
            if attempt.has_node_failed(error):
                self._pool.close_node_connections(attempt)
            return describe_exception(attempt, error, may_apply=connection is not None)
        self._pool.release_connection(attempt, connection)
        if self._policy.is_closed:
            self._pool.close()
        return response
