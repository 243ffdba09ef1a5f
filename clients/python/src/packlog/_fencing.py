"""The fencing token of a client's writes. docs/reference/http-api.md#fences has the rules."""

import os
import secrets
import threading
from dataclasses import dataclass, field

TOKEN_HEADER = "Packlog-Fencing-Token"


@dataclass(slots=True, eq=False)
class FencingToken:
    value: str = field(default_factory=lambda: secrets.token_hex(16))
    process_id: int = field(default_factory=os.getpid)
    needs_fence: bool = False
    """Is set once a call has ended although one of its attempts with this token may still apply."""


class TokenSource:
    def __init__(self) -> None:
        self._current = FencingToken()
        self._lock = threading.Lock()

    @property
    def current(self) -> FencingToken:
        """A forked process draws its own, because another process's fence of a shared token may expire at any time."""
        if (token := self._current).process_id != os.getpid() and not token.needs_fence:
            self.replace_token(token)
        return self._current

    def replace_token(self, fenced_token: FencingToken) -> None:
        with self._lock:
            if self._current is fenced_token:
                self._current = FencingToken()
