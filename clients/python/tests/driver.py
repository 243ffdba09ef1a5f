"""Runs the commands of test/clients, whose README has the protocol: driver.py blocking|asyncio ADDRESSES CREDENTIAL."""

import asyncio
import inspect
import os
import sys
import threading
from collections.abc import AsyncIterator, Coroutine, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any, TypeVar, cast
from uuid import UUID

import msgspec

import packlog
from packlog.events import Event
from packlog.models import Change, Operation, Page, SeatMap, Status

T = TypeVar("T")
MAX_THREAD_COUNT = 1024
EVENT_DECODERS = {
    event_type.__struct_config__.tag: msgspec.json.Decoder(event_type) for event_type in Event.__subclasses__()
}


def parse_event(fields: dict[str, Any]) -> Event:
    return EVENT_DECODERS[fields["operation"]].decode(msgspec.json.encode(fields))


class Driver:
    """Has one method per command."""

    def __init__(self, client: packlog.Client | packlog.AsyncClient) -> None:
        self.client = client
        self.loop = asyncio.new_event_loop()
        self.seat_maps: dict[int, SeatMap] = {}
        self.tasks: set[asyncio.Task[None]] = set()
        self.output_lock = threading.Lock()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def get_result(self, call: T | Coroutine[Any, Any, T]) -> T:
        if inspect.iscoroutine(call):
            return cast(T, asyncio.run_coroutine_threadsafe(call, self.loop).result())
        return cast(T, call)

    def list_names(self) -> object:
        return {"statuses": dict.fromkeys(Status, True), "operations": dict.fromkeys(Operation, True)}

    def apply(self, event: dict[str, Any], timeout_ms: int = 30_000, idempotency_key: str | None = None) -> object:
        call = self.client.apply(parse_event(event), idempotency_key=idempotency_key, timeout=timeout_ms / 1000)
        return self.get_result(call)

    def apply_all(self, events: list[dict[str, Any]]) -> object:
        return self.get_result(self.client.apply_all([parse_event(event) for event in events]))

    def confirm_payment(self, show: int, reservation_id: str, payment_id: str) -> object:
        call = self.client.confirm_payment(show=show, reservation_id=UUID(reservation_id), payment_id=UUID(payment_id))
        return self.get_result(call)

    def get_reservation(self, reservation_id: str) -> object:
        return self.get_result(self.client.get_reservation(UUID(reservation_id)))

    def get_seat(self, show: int, section: str, row: str, seat: str) -> object:
        return self.get_result(self.client.get_seat(show, section, seat, row=row))

    def get_show(self, show: int) -> object:
        return self.get_result(self.client.get_show(show))

    def get_show_availability(self, show: int) -> object:
        return self.get_result(self.client.get_show_availability(show))

    def get_layout(self, show: int) -> object:
        return self.get_result(self.client.get_layout(show))

    def get_seat_states(self, show: int) -> object:
        previous = self.seat_maps.get(show)
        call = self.client.refresh_seat_map(previous) if previous else self.client.get_seat_map(show)
        self.seat_maps[show] = self.get_result(call)
        section = self.seat_maps[show].sections[0]
        return {str(index): packlog.get_seat_state(section, index) for index in range(section.capacity)}

    def count_tickets(self, show: int = 0, customer_id: str | None = None) -> object:
        ticket_count, cursor = 0, None
        while True:
            page: Page = self.get_result(
                self.client.list_tickets(UUID(customer_id), cursor=cursor, limit=1)
                if customer_id
                else self.client.list_reservations(show, cursor=cursor, limit=1)
            )
            ticket_count += sum(len(reservation.tickets) for reservation in page.reservations)
            if (cursor := page.next_cursor) is None:
                return ticket_count

    def list_first_show(self) -> object:
        return self.get_result(self.client.list_shows(limit=1))

    def read_changes(
        self,
        show: int,
        start: str,
        operations: Sequence[str] | None = None,
        partition: tuple[int, int] | None = None,
        until: str | None = None,
    ) -> object:
        options = packlog.FeedOptions(
            start=start, follow=until is not None, shows=[show], operations=operations, partition=partition
        )
        batches = self.client.subscribe(options)
        changes: list[Change] = []
        next_offset = None

        async def receive_batch(batches: AsyncIterator[packlog.ChangeBatch]) -> packlog.ChangeBatch | None:
            return await anext(batches, None)

        while not changes or changes[-1].operation != until:
            if isinstance(batches, Iterator):
                batch = next(batches, None)
            else:
                batch = asyncio.run_coroutine_threadsafe(receive_batch(batches), self.loop).result()
            if batch is None:
                break
            changes += batch.changes
            next_offset = batch.next_offset
        return {"changes": changes, "next_offset": next_offset}

    def start_commands(self, lines: list[bytes], executor: ThreadPoolExecutor) -> None:
        for command in map(msgspec.json.decode, lines):
            if isinstance(self.client, packlog.AsyncClient) and command["call"] == "apply":
                self.tasks.add(task := self.loop.create_task(self.run_apply_task(self.client, command)))
                task.add_done_callback(self.tasks.discard)
            else:
                executor.submit(self.run_command, command)

    def run_command(self, command: dict[str, Any]) -> None:
        with self.write_answer(command) as answer:
            answer["result"] = getattr(self, command["call"])(**command["arguments"])

    async def run_apply_task(self, client: packlog.AsyncClient, command: dict[str, Any]) -> None:
        """Is `run_command` without a thread for each concurrent call."""
        arguments = command["arguments"]
        with self.write_answer(command) as answer:
            answer["result"] = await client.apply(
                parse_event(arguments["event"]),
                idempotency_key=arguments.get("idempotency_key"),
                timeout=arguments.get("timeout_ms", 30_000) / 1000,
            )

    @contextmanager
    def write_answer(self, command: dict[str, Any]) -> Iterator[dict[str, object]]:
        answer = {"id": command["id"]}
        try:
            yield answer
        except packlog.RejectionError as error:
            answer |= {"error": "rejected", "status": error.status}
        except packlog.NotAppliedError as error:
            answer |= {"error": "not_applied", "code": error.code, "message": str(error)}
        except packlog.OutcomeUnknownError as error:
            answer |= {"error": "unknown", "code": error.code, "message": str(error)}
        except ValueError as error:
            answer |= {"error": "not_applied", "code": "invalid_argument", "message": str(error)}
        except Exception as error:
            answer |= {"error": "unexpected", "message": repr(error)}
        with self.output_lock:
            sys.stdout.buffer.write(msgspec.json.encode(answer) + b"\n")
            sys.stdout.buffer.flush()


def main() -> None:
    mode, addresses, credential_file = sys.argv[1:]
    client_type = packlog.AsyncClient if mode == "asyncio" else packlog.Client
    options: dict[str, Any] = {}
    if silence_timeout_ms := os.environ.get("SILENCE_TIMEOUT_MS"):
        options["silence_timeout"] = int(silence_timeout_ms) / 1000
    driver = Driver(client_type(addresses.split(","), credential_file or None, **options))
    with ThreadPoolExecutor(MAX_THREAD_COUNT) as executor:
        partial_line = b""
        while chunk := os.read(sys.stdin.fileno(), 1 << 16):
            *lines, partial_line = (partial_line + chunk).split(b"\n")
            driver.loop.call_soon_threadsafe(driver.start_commands, lines, executor)


if __name__ == "__main__":
    main()
