"""The fencing token of a client's writes. docs/reference/http-api.md#fences has the rules."""

import secrets
import threading
from dataclasses import dataclass, field

TOKEN_HEADER = "Packlog-Fencing-Token"


@dataclass(slots=True, eq=False)
class FencingToken:
    value: str = field(default_factory=lambda: secrets.token_hex(16))
    needs_fence: bool = False
    """Is set once a call has ended although one of its attempts with this token may still apply."""


class TokenSource:
    def __init__(self) -> None:
        self.current = FencingToken()
        self._lock = threading.Lock()

    def replace_token(self, fenced_token: FencingToken) -> None:
        with self._lock:
            if self.current is fenced_token:
                self.current = FencingToken()
