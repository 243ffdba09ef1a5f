import secrets
import time
from uuid import UUID


def create_id() -> UUID:
    """Returns a UUIDv7. Draw a reservation ID shortly before its first hold."""
    milliseconds = time.time_ns() // 1_000_000
    high_bits, low_bits = divmod(secrets.randbits(74), 1 << 62)
    return UUID(int=milliseconds << 80 | 7 << 76 | high_bits << 64 | 2 << 62 | low_bits)
