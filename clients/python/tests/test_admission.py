import math
import threading
import time
from uuid import UUID

from packlog._admission import CallWindow, Ticket
from packlog._requests import build_chain
from packlog.events import ConfirmReservation, Event, HoldInShow, LookupAvailability, ReleaseReservation

ORDER, OTHER_ORDER = UUID(int=1), UUID(int=2)


def start_call(
    window: CallWindow, *reservation_ids: UUID, is_urgent: bool = False, queue_deadline: float = math.inf
) -> Ticket:
    ticket = Ticket(reservation_ids, is_urgent, queue_deadline)
    window.add_ticket(ticket)
    next(window.acquire_slot(ticket), None)
    return ticket


def test_urgent_call_passes_only_calls_of_other_reservations() -> None:
    window = CallWindow(1, threading.Event)
    running = start_call(window)
    unrelated, hold = start_call(window, OTHER_ORDER), start_call(window, ORDER)
    confirmation = start_call(window, ORDER, is_urgent=True)
    for expected in hold, confirmation, unrelated:
        window.remove_ticket(running)
        assert [ticket for ticket in (unrelated, hold, confirmation) if ticket.has_slot] == [expected]
        running = expected


def test_call_waits_for_the_retry_of_an_earlier_call_of_its_reservation() -> None:
    window = CallWindow(8, threading.Event)
    hold, confirmation = start_call(window, ORDER), start_call(window, ORDER, is_urgent=True)
    window.record_failure(hold, is_overload=False)
    assert not confirmation.has_slot
    window.remove_ticket(hold)
    assert confirmation.has_slot


def test_call_that_is_about_to_expire_gets_no_slot() -> None:
    window = CallWindow(1, threading.Event)
    running, late, fresh = start_call(window), start_call(window, queue_deadline=time.monotonic()), start_call(window)
    window.remove_ticket(running)
    assert (late.has_slot, fresh.has_slot) == (False, True)


def test_limit_halves_once_per_round_trip_and_grows_with_results() -> None:
    window = CallWindow(32, threading.Event)
    running = [start_call(window) for _ in range(32)]
    queued = [start_call(window) for _ in range(32)]
    for ticket in running:
        window.record_failure(ticket, is_overload=True)
    assert sum(ticket.has_slot for ticket in queued) == 16
    assert start_call(window, is_urgent=True).has_slot
    for _ in range(17):
        window.record_result(is_fast=True)
    assert sum(ticket.has_slot for ticket in queued) == 31


def test_request_is_urgent_if_it_ends_a_hold_and_begins_none() -> None:
    hold, lookup = HoldInShow(show=1, reservation_id=OTHER_ORDER), LookupAvailability(show=1, section_id=0)
    confirmation, release = ConfirmReservation(reservation_id=ORDER), ReleaseReservation(reservation_id=ORDER)
    chains: list[list[Event]] = [[confirmation, lookup], [release], [hold, confirmation], [lookup]]
    requests = [build_chain(chain, None) for chain in chains]
    assert [request.is_urgent for request in requests] == [True, True, False, False]
    assert [request.reservation_ids for request in requests] == [{ORDER}, {ORDER}, {ORDER, OTHER_ORDER}, set()]
