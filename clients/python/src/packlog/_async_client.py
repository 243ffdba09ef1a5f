import asyncio
import math
import os
import weakref
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Self, TypeVar, cast
from uuid import UUID

import aiohttp
import msgspec
from yarl import URL

from ._admission import DEFAULT_MAX_CALL_COUNT, CallWindow, Wait
from ._connector import CheckingConnector
from ._credential import SERVER_NAME
from ._directory import DEFAULT_SILENCE_TIMEOUT
from ._feed import ChangeBatch, Feed, FeedOptions
from ._history import HISTORY_HEADER
from ._payment import build_confirmation, convert_payment_errors
from ._policy import (
    DEFAULT_TIMEOUT,
    GATEWAYS_HEADER,
    Attempt,
    BackgroundTask,
    Failure,
    Policy,
    Response,
    Steps,
    describe_exception,
)
from ._requests import Request, build_chain, build_list, build_operation, build_read, build_seat_read
from ._seat_maps import merge_seat_maps
from .events import Event
from .models import Layout, Page, Reservation, Result, SeatDetail, SeatMap, Show, ShowAvailability, ShowPage

A = TypeVar("A")
T = TypeVar("T")

_TRANSPORT_ERRORS = (OSError, aiohttp.ClientError, msgspec.DecodeError)
_CONNECT_ERRORS = (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError)


def _get_history(response: aiohttp.ClientResponse) -> str:
    return response.headers.get(HISTORY_HEADER, "")


async def _read_response(response: aiohttp.ClientResponse) -> Response:
    body = await response.read()
    retry_after, gateway_digest = response.headers.get("Retry-After", ""), response.headers.get(GATEWAYS_HEADER, "")
    return Response(response.status, retry_after, body, _get_history(response), gateway_digest)


class AsyncClient:
    """Is `Client` for one asyncio event loop. A write whose task is cancelled has an unknown outcome."""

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
        window = CallWindow(max_call_count, asyncio.Event)
        self._policy = Policy(addresses, credential_file, timeout, silence_timeout, disable_discovery, window)
        self._session: aiohttp.ClientSession | None = None  # It needs a running event loop.
        self._connector: CheckingConnector | None = None
        self._io_timeouts: set[asyncio.Timeout] = set()
        self._idle_timer: asyncio.TimerHandle | None = None
        self._idle_task: asyncio.Task[None] | None = None
        self._background_tasks: set[asyncio.Task[None]] = set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes the connections. Running calls fail."""
        self._policy.is_closed = True
        while self._io_timeouts:
            self._io_timeouts.pop().reschedule(asyncio.get_running_loop().time())
        await asyncio.sleep(0)  # The timeouts expire.
        if self._idle_task is not None and not self._idle_task.done():
            await asyncio.wait([self._idle_task])
        if self._background_tasks:
            await asyncio.wait(self._background_tasks)
        if self._session is not None:
            await self._session.close()

    async def apply(self, event: Event, *, idempotency_key: str | None = None, timeout: float | None = None) -> Result:
        """Applies one event. The status is ok, repeated or already_applied; any other raises an error."""
        return await self._call(build_operation(event, idempotency_key), timeout)

    async def apply_all(
        self, events: Sequence[Event], *, idempotency_key: str | None = None, timeout: float | None = None
    ) -> list[Result]:
        """Applies 1 to 64 events as one chain: all of them or none."""
        return await self._call(build_chain(events, idempotency_key), timeout)

    async def confirm_payment(
        self, *, show: int, reservation_id: UUID, payment_id: UUID, timeout: float | None = None
    ) -> Result:
        """Sells the seats that a reservation holds in a show, with `payment_id` as the operation ID.

        The outcome describes the payment, with all its deliveries: capture it after a result, void it after
        RejectionError, and repeat the call after OutcomeUnknownError.
        """
        with convert_payment_errors():
            return await self.apply(build_confirmation(show, reservation_id, payment_id), timeout=timeout)

    async def get_reservation(self, reservation_id: UUID, *, timeout: float | None = None) -> Reservation:
        """Reads the seats of a reservation."""
        return await self._call(build_read(Reservation, "reservations", reservation_id), timeout)

    async def get_seat(
        self, show: int, section: str | int, seat: str | int, *, row: str | None = None, timeout: float | None = None
    ) -> SeatDetail:
        """Reads one seat. A string is a label, and an integer a section ID or a seat index."""
        return await self._call(build_seat_read(show, section, seat, row), timeout)

    async def get_show(self, show: int, *, timeout: float | None = None) -> Show:
        """Reads the settings of a show and the exact counts of its sections."""
        return await self._call(build_read(Show, "shows", show), timeout)

    async def get_show_availability(self, show: int, *, timeout: float | None = None) -> ShowAvailability:
        """Reads the cached counts by section and class. They may be as old as a seat map."""
        return await self._call(build_read(ShowAvailability, "shows", show, "availability"), timeout)

    async def get_layout(self, show: int, *, timeout: float | None = None) -> Layout:
        """Reads the rows, aisles and labels of a show. They may be 10 seconds old."""
        return await self._call(build_read(Layout, "shows", show, "layout"), timeout)

    async def get_seat_map(self, show: int, *, timeout: float | None = None) -> SeatMap:
        """Reads the state of every seat. It may lack the writes of the last `max_staleness_ms`."""
        return await self._call(build_read(SeatMap, "shows", show, "seat-map"), timeout)

    async def refresh_seat_map(self, previous: SeatMap, *, timeout: float | None = None) -> SeatMap:
        """Is `get_seat_map`, but transfers only the differences if the node still has `previous`."""
        request = build_read(SeatMap, "shows", previous.show, "seat-map", since=previous.offset)
        return merge_seat_maps(previous, await self._call(request, timeout))

    async def list_shows(
        self, *, cursor: str | None = None, limit: int | None = None, timeout: float | None = None
    ) -> ShowPage:
        """Reads one page of the shows."""
        return await self._call(build_read(ShowPage, "shows", cursor=cursor, limit=limit), timeout)

    async def list_reservations(
        self, show: int, *, cursor: str | None = None, limit: int | None = None, timeout: float | None = None
    ) -> Page:
        """Reads one page of the reservations of a show. It needs the consumer or admin role."""
        return await self._call(build_list("shows", show, "reservations", cursor=cursor, limit=limit), timeout)

    async def list_tickets(
        self, customer_id: UUID, *, cursor: str | None = None, limit: int | None = None, timeout: float | None = None
    ) -> Page:
        """Reads one page of the reservations of a customer."""
        return await self._call(build_list("customers", customer_id, "tickets", cursor=cursor, limit=limit), timeout)

    async def subscribe(self, options: FeedOptions) -> AsyncGenerator[ChangeBatch, None]:
        """Yields changes in log order, without a gap or a duplicate. It needs the consumer or admin role."""
        feed = Feed(self._policy, options)
        while True:
            attempt = await self._run_steps(feed.begin_stream())
            failure = None
            try:
                async with await self._await_until_close(self._open_response, attempt) as response:
                    if response.status != 200:
                        answer = await self._await_until_close(_read_response, response)
                        failure = self._policy.describe_response(attempt.node, answer)
                    while chunk := await self._await_until_close(aiohttp.StreamReader.readany, response.content):
                        if failure := self._policy.check_history(attempt.node, _get_history(response)):
                            break
                        if batch := feed.parse_chunk(attempt, chunk):
                            yield batch
                        if feed.is_complete:
                            return
                        await self._run_steps(self._policy.refresh_gateways(math.inf, closes_connection=True))
            except _TRANSPORT_ERRORS as error:
                failure = describe_exception(attempt, error, may_apply=False)
            if self._connector is not None:
                self._connector.expire_connections(attempt.node.address)
            await asyncio.sleep(feed.handle_failure(attempt, failure))

    async def _call(self, request: Request[T], timeout: float | None) -> T:
        deadline = self._policy.compute_deadline(timeout)
        if self._idle_timer is None:
            self._schedule_idle_refresh()
        return await self._run_steps(self._policy.run_call(request, deadline))

    def _schedule_idle_refresh(self) -> None:
        reference = weakref.ref(self)

        def start_task() -> None:
            if (client := reference()) is not None and not client._policy.is_closed:
                client._idle_task = asyncio.create_task(client._refresh_while_idle())

        self._idle_timer = asyncio.get_running_loop().call_later(self._policy.compute_idle_delay(), start_task)

    async def _refresh_while_idle(self) -> None:
        await self._run_steps(self._policy.refresh_idle_gateways())
        self._schedule_idle_refresh()

    async def _run_steps(self, steps: Steps[T]) -> T:
        try:
            step = next(steps)
            while True:
                if isinstance(step, Attempt):
                    step = steps.send(await self._send_attempt(step))
                elif isinstance(step, BackgroundTask):
                    task = asyncio.create_task(self._run_steps(step.steps))
                    self._background_tasks.add(task)
                    task.add_done_callback(self._background_tasks.discard)
                    step = next(steps)
                elif isinstance(step, Wait):
                    with suppress(TimeoutError):
                        async with asyncio.timeout(step.seconds):
                            await cast(asyncio.Event, step.signal).wait()
                    step = next(steps)
                else:
                    await asyncio.sleep(step)
                    step = next(steps)
        except StopIteration as end:
            return cast(T, end.value)
        finally:
            steps.close()

    async def _send_attempt(self, attempt: Attempt) -> Response | Failure:
        try:
            return await self._await_until_close(self._exchange_messages, attempt)
        except _TRANSPORT_ERRORS as error:
            if self._connector is not None and attempt.has_node_failed(error):
                self._connector.expire_connections(attempt.node.address)
            return describe_exception(attempt, error, may_apply=not isinstance(error, _CONNECT_ERRORS))

    async def _await_until_close(self, function: Callable[[A], Awaitable[T]], argument: A) -> T:
        """Raises TimeoutError at `close`. aiohttp would leave a read pending, and cancel the caller of a lookup."""
        if self._policy.is_closed:
            raise aiohttp.ClientConnectionError("the client is closed")
        async with asyncio.timeout(None) as timeout:
            self._io_timeouts.add(timeout)
            try:
                return await function(argument)
            finally:
                self._io_timeouts.discard(timeout)

    async def _exchange_messages(self, attempt: Attempt) -> Response:
        async with await self._open_response(attempt) as response:
            return await _read_response(response)

    async def _open_response(self, attempt: Attempt) -> aiohttp.ClientResponse:
        credential = self._policy.credential
        if self._session is None:
            self._connector = CheckingConnector(credential)
            self._session = aiohttp.ClientSession(connector=self._connector, cookie_jar=aiohttp.DummyCookieJar())
        timeout = attempt.silence_timeout
        return await self._session.request(
            attempt.method,
            URL(f"{'https' if credential else 'http'}://{attempt.node.address}{attempt.path}", encoded=True),
            data=attempt.body,
            headers=attempt.headers,
            allow_redirects=False,
            server_hostname=SERVER_NAME if credential else None,
            timeout=aiohttp.ClientTimeout(connect=timeout, sock_read=timeout, ceil_threshold=math.inf),
        )
