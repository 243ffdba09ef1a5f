"""Clients of packlog's HTTP API. `packlog.events` has the operations, and `packlog.models` the responses."""

from ._async_client import AsyncClient
from ._client import Client
from ._errors import NotAppliedError, OutcomeUnknownError, PacklogError, RejectionError
from ._feed import ChangeBatch, FeedOptions
from ._ids import create_id
from ._seat_maps import get_seat_state

__all__ = [
    "AsyncClient",
    "ChangeBatch",
    "Client",
    "FeedOptions",
    "NotAppliedError",
    "OutcomeUnknownError",
    "PacklogError",
    "RejectionError",
    "create_id",
    "get_seat_state",
]
