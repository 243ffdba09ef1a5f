import secrets
import time
from uuid import UUID


def create_id() -> UUID:
    """Returns a UUIDv7. Draw a reservation ID shortly before its first hold."""
    milliseconds = time.time_ns() // 1_000_000
    return UUID(int=milliseconds << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62))
