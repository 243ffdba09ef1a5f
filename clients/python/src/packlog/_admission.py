"""Decides when a call may send an attempt. docs/guide/http-clients.md#overload has the rules."""

import os
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Collection, Generator
from dataclasses import dataclass
from typing import Any, Protocol
from uuid import UUID

DEFAULT_MAX_CALL_COUNT = 128
_MIN_LIMIT = 4


class Signal(Protocol):
    """An Event of threading or asyncio."""

    def set(self) -> None: ...


@dataclass(slots=True)
class Wait:
    """Ends after `seconds`, or once `signal` is set."""

    signal: Signal
    seconds: float


@dataclass(slots=True, eq=False)
class Ticket:
    """The state of one call in a window."""

    reservation_ids: Collection[UUID]
    is_urgent: bool
    queue_deadline: float
    """The time after which the call would get its slot too late."""
    has_slot: bool = False
    signal: Signal | None = None
    """Is set while the call waits."""
    reduction_count: int = 0
    """That of the window when the call got its slot."""


class CallWindow:
    """Limits the attempts in the network, and so the connections. The limit halves in an overload."""

    def __init__(self, max_count: int, create_signal: Callable[[], Signal]) -> None:
        if max_count < 1:
            raise ValueError(f"max_call_count is {max_count}, expected at least 1")
        self._max_count = max_count
        self._create_signal = create_signal
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._limit = float(max_count)
        self._slot_count = 0
        self._reduction_count = 0
        self._urgent_queue: OrderedDict[Ticket, None] = OrderedDict()
        self._normal_queue: OrderedDict[Ticket, None] = OrderedDict()
        self._tickets_by_reservation: dict[UUID, list[Ticket]] = {}

    def get_process_window(self) -> "CallWindow":
        """Returns a new window in a forked process, which inherits the slots but not the threads that release them."""
        return self if self._process_id == os.getpid() else CallWindow(self._max_count, self._create_signal)

    def add_ticket(self, ticket: Ticket) -> None:
        """An urgent call passes its priority to the earlier calls of its reservations, since it waits for them."""
        with self._lock:
            for reservation_id in ticket.reservation_ids:
                tickets = self._tickets_by_reservation.setdefault(reservation_id, [])
                for earlier in tickets if ticket.is_urgent else ():
                    earlier.is_urgent = True
                    if earlier in self._normal_queue:
                        self._urgent_queue[earlier] = self._normal_queue.pop(earlier)
                tickets.append(ticket)

    def remove_ticket(self, ticket: Ticket) -> None:
        with self._lock:
            self._get_queue(ticket).pop(ticket, None)
            for reservation_id in ticket.reservation_ids:
                tickets = self._tickets_by_reservation[reservation_id]
                tickets.remove(ticket)
                if not tickets:
                    del self._tickets_by_reservation[reservation_id]
                elif tickets[0].signal and self._is_first(tickets[0]):
                    self._get_queue(tickets[0])[tickets[0]] = None
            self._free_slot(ticket)

    def acquire_slot(self, ticket: Ticket) -> Generator[Wait, Any, bool]:
        """Returns False if the call has no slot at its queue_deadline."""
        with self._lock:
            if ticket.has_slot:
                return True
            is_first = self._is_first(ticket)
            if is_first and self._has_room(ticket.is_urgent):
                self._grant_slot(ticket)
                return True
            signal = ticket.signal = self._create_signal()
            if is_first:
                self._get_queue(ticket)[ticket] = None
        yield Wait(signal, ticket.queue_deadline - time.monotonic())
        with self._lock:
            ticket.signal = None
            self._get_queue(ticket).pop(ticket, None)
            return ticket.has_slot

    def record_result(self, *, is_fast: bool) -> None:
        """The limit doubles per round trip while results are fast, and otherwise grows by 1."""
        if self._limit < self._max_count:
            with self._lock:
                self._limit = min(self._limit + (1 if is_fast else 1 / self._limit), self._max_count)
                self._grant_free_slots()

    def record_failure(self, ticket: Ticket, *, is_overload: bool) -> None:
        """Frees the slot. The attempts that were in the network together halve the limit only once."""
        with self._lock:
            if is_overload and ticket.reduction_count == self._reduction_count:
                self._reduction_count += 1
                self._limit = max(min(self._limit, self._slot_count) / 2, min(_MIN_LIMIT, self._max_count))
            self._free_slot(ticket)

    def _get_queue(self, ticket: Ticket) -> OrderedDict[Ticket, None]:
        return self._urgent_queue if ticket.is_urgent else self._normal_queue

    def _is_first(self, ticket: Ticket) -> bool:
        return all(self._tickets_by_reservation[id_][0] is ticket for id_ in ticket.reservation_ids)

    def _has_room(self, is_urgent: bool) -> bool:
        return self._slot_count + 1 <= min(self._limit * (2 if is_urgent else 1), self._max_count)

    def _grant_slot(self, ticket: Ticket) -> None:
        self._slot_count += 1
        ticket.has_slot, ticket.reduction_count = True, self._reduction_count

    def _free_slot(self, ticket: Ticket) -> None:
        self._slot_count -= ticket.has_slot
        ticket.has_slot = False
        self._grant_free_slots()

    def _grant_free_slots(self) -> None:
        for queue, is_urgent in (self._urgent_queue, True), (self._normal_queue, False):
            while queue and self._has_room(is_urgent):
                ticket = queue.popitem(last=False)[0]
                if (signal := ticket.signal) and time.monotonic() < ticket.queue_deadline:
                    self._grant_slot(ticket)
                    ticket.signal = None
                    signal.set()
