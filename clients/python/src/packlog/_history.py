"""The histories that the nodes have named to one client. docs/reference/http-api.md#histories has the rules."""

import logging
import re
import threading
from collections.abc import Iterable

HISTORY_HEADER = "Packlog-History"
_VALUE_PATTERN = re.compile(r"[0-9a-f]{32}-[0-9a-f]{8}-\d{1,10}", re.ASCII)
_LOGGER = logging.getLogger("packlog")


def _get_fork_number(value: str) -> int:
    return int(value.rpartition("-")[2])


def _get_root(value: str) -> str:
    return value.split("-")[1]


def _is_successor(later: str, earlier: str) -> bool:
    return _get_root(later) == _get_root(earlier) and _get_fork_number(later) > _get_fork_number(earlier)


class HistoryTracker:
    def __init__(self) -> None:
        self.current = ""
        """The header value of the latest history, or empty before the first."""
        self._abandoned: set[str] = set()
        self._roots: set[str] = set()
        self._lock = threading.Lock()

    def is_continued_by(self, values: Iterable[str]) -> bool:
        """Returns whether one of the values has the root of a history that the client has used."""
        return any(_VALUE_PATTERN.fullmatch(value) and _get_root(value) in self._roots for value in values)

    def adopt_history(self, value: str, *, has_service: bool) -> bool:
        """Returns False if the client must discard a result whose header is `value`, which is empty if absent.

        Without `has_service`, it also moves to a history that is no fork of the current one, as after a restore.
        """
        if value == self.current:
            return True
        with self._lock:
            previous = self.current
            if value == previous:
                return True
            if not _VALUE_PATTERN.fullmatch(value):
                return False
            if previous:
                is_replaced = _is_successor(previous, value) or value in self._abandoned
                if is_replaced or (has_service and not _is_successor(value, previous)):
                    return False
                if _get_fork_number(value) > 0 and _get_root(value) == _get_root(previous):
                    self._abandoned.add(previous)
            self._roots.add(_get_root(value))
            self.current = value
        if previous:
            _LOGGER.warning("history %.32s has replaced %.32s, and may lack acknowledged requests", value, previous)
        return True
