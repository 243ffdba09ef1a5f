"""Builds the request of each call, with the decoder of its response."""

import re
import secrets
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar
from urllib.parse import quote, urlencode
from uuid import UUID

import msgspec

from . import models
from ._errors import RejectionError
from .events import Event
from .models import Page, Result, Results, SeatDetail, Status

T = TypeVar("T")

_LIST_SILENCE_TIMEOUT = 4.0  # A replica may copy the snapshot of a list for 3 s.
_KEY_PATTERN = re.compile(r"[!-~]{1,255}")
_ID_FIELDS = ("reservation_id", "target_reservation_id")
_URGENT_VERBS = ("confirm", "extend", "release")
_CACHED_TYPES = (models.Layout, models.SeatMap, models.ShowAvailability)
# linked_event_failed only accompanies the status that decides a chain.
_NON_REJECTIONS = frozenset({Status.OK, Status.REPEATED, Status.ALREADY_APPLIED, Status.LINKED_EVENT_FAILED})
# All decoders of the package are built at its import, because msgspec 0.20 crashes the interpreter if several threads
# decode a type for the first time at once.
_DECODERS: dict[type, msgspec.json.Decoder[Any]] = {
    model: msgspec.json.Decoder(model)
    for model in vars(models).values()
    if isinstance(model, type) and issubclass(model, msgspec.Struct)
}


@dataclass(slots=True)
class Request(Generic[T]):
    path: str
    decode: Callable[[bytes], T]
    body: bytes | None = None
    is_write: bool = False
    idempotency_key: str | None = None
    min_silence_timeout: float = 0.0
    is_cached: bool = False
    reservation_ids: Collection[UUID] = ()
    """The reservations that the request changes."""
    is_urgent: bool = False


class _Fence(msgspec.Struct):
    fenced: bool


class Lineage(msgspec.Struct):
    cluster_id: str
    history: str
    earlier_histories: list[str]
    replaced_cluster_ids: list[str]


_FENCE_DECODER = msgspec.json.Decoder(_Fence)
LINEAGE_REQUEST = Request(
    "/v1/lineage", msgspec.json.Decoder(Lineage).decode, min_silence_timeout=_LIST_SILENCE_TIMEOUT
)


def _check_result(result: Result, event_index: int) -> Result:
    if result.status not in _NON_REJECTIONS:
        raise RejectionError(result.status.value, f"{result.operation} was rejected: {result.message}", event_index)
    return result


def _decode_result(body: bytes) -> Result:
    return _check_result(_DECODERS[Result].decode(body), 0)


def _decode_results(body: bytes) -> list[Result]:
    results = _DECODERS[Results].decode(body).results
    return [_check_result(result, index) for index, result in enumerate(results)]


def _build_post(
    path: str, decode: Callable[[bytes], T], body: object, events: Sequence[Event], idempotency_key: str | None
) -> Request[T]:
    if idempotency_key is not None and not _KEY_PATTERN.fullmatch(idempotency_key):
        raise ValueError(f"idempotency_key is {idempotency_key!r}, expected 1 to 255 visible ASCII characters")
    # The cluster recognizes a redelivered sale, but a late copy of an administrative event could undo a later one.
    if idempotency_key is None and any(event.is_privileged for event in events):
        idempotency_key = secrets.token_hex(16)
    writes = [event for event in events if not event.is_read_only]
    request = Request(path, decode, msgspec.json.encode(body), bool(writes), idempotency_key)
    request.reservation_ids = {id_ for event in writes for name in _ID_FIELDS if (id_ := getattr(event, name, None))}
    verbs = {str(event.__struct_config__.tag).partition("_")[0] for event in writes}
    request.is_urgent = "hold" not in verbs and not verbs.isdisjoint(_URGENT_VERBS)
    return request


def build_operation(event: Event, idempotency_key: str | None) -> Request[Result]:
    return _build_post(f"/v1/operations/{event.__struct_config__.tag}", _decode_result, event, [event], idempotency_key)


def build_chain(events: Sequence[Event], idempotency_key: str | None) -> Request[list[Result]]:
    linked_events = [msgspec.to_builtins(event) | {"linked": True} for event in events[:-1]]
    body = {"events": [*linked_events, *events[-1:]]}
    return _build_post("/v1/requests", _decode_results, body, events, idempotency_key)


def build_fence(token: str) -> Request[object]:
    return Request("/v1/fences", _FENCE_DECODER.decode, msgspec.json.encode({"token": token}))


def format_path(*segments: object, **parameters: object) -> str:
    """Omits each parameter that is None. It encodes periods too, because `..` is a valid label."""
    path = "/v1/" + "/".join(quote(str(segment), safe="").replace(".", "%2E") for segment in segments)
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def build_read(response_type: type[T], *segments: object, **parameters: object) -> Request[T]:
    path = format_path(*segments, **parameters)
    return Request(path, _DECODERS[response_type].decode, is_cached=response_type in _CACHED_TYPES)


def build_seat_read(show: int, section: str | int, seat: str | int, row: str | None) -> Request[SeatDetail]:
    collection = "sections" if isinstance(section, str) else "section-ids"
    parameters = {"row": row, "seat" if isinstance(seat, str) else "seat_index": seat}
    return build_read(SeatDetail, "shows", show, collection, section, "seat", **parameters)


def build_list(*segments: object, cursor: str | None, limit: int | None) -> Request[Page]:
    request = build_read(Page, *segments, cursor=cursor, limit=limit)
    request.min_silence_timeout = _LIST_SILENCE_TIMEOUT
    return request
