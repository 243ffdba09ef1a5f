"""The confirmation of a payment, which the blocking and the asyncio client share."""

from collections.abc import Iterator
from contextlib import contextmanager
from uuid import UUID

from ._errors import NotAppliedError, OutcomeUnknownError
from .events import ConfirmReservation
from .models import Status

# The rejections of confirm_reservation that the cluster records under the operation ID.
_FINAL_STATUSES = frozenset(
    {
        Status.ALREADY_CONFIRMED,
        Status.HOLD_EXPIRED,
        Status.HOLD_SUSPENDED,
        Status.RESERVATION_ENDED,
        Status.RESERVATION_NOT_FOUND,
        Status.SHOW_CANCELLED,
        Status.SHOW_NOT_FOUND,
    }
)


def build_confirmation(show: int, reservation_id: UUID, payment_id: UUID) -> ConfirmReservation:
    if not isinstance(show, int):
        raise ValueError(f"show is {show!r}, expected an integer")
    if not isinstance(payment_id, UUID) or payment_id.int == 0:
        raise ValueError(f"payment_id is {payment_id!r}, expected the nonzero UUID of the payment")
    return ConfirmReservation(show=show, reservation_id=reservation_id, operation_id=payment_id)


@contextmanager
def convert_payment_errors() -> Iterator[None]:
    """Raises OutcomeUnknownError for each failure after which another delivery of the payment may sell."""
    try:
        yield
    except NotAppliedError as error:
        if error.code in _FINAL_STATUSES:
            raise
        raise OutcomeUnknownError(error.code, f"the payment is undecided: {error.message}") from error
