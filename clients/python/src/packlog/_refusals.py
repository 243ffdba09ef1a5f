from collections.abc import Iterable

_REFUSAL_CODES = ("unauthenticated", "wrong_cluster")


class RefusalTracker:
    """Decides when a refusal ends a call. One node may lack a new credential, or belong to another cluster."""

    def __init__(self) -> None:
        self.refusal: tuple[str, str] | None = None
        """The code and the message of the last refusal."""
        self._failed_addresses: set[str] = set()
        self._histories: dict[str, str] = {}

    def record_failure(self, address: str, code: str, message: str, history: str) -> None:
        """`history` is that of a node that serves another one, or else empty."""
        self._histories[address] = history
        if code in _REFUSAL_CODES:
            self.refusal = (code, message)
        if code in _REFUSAL_CODES or code == "unreachable":
            self._failed_addresses.add(address)
        else:
            self._failed_addresses.discard(address)

    def have_all_failed(self, addresses: Iterable[str]) -> bool:
        """Returns whether the last attempt at each address was refused or found it unreachable."""
        return self._failed_addresses.issuperset(addresses)

    def find_common_history(self, addresses: Iterable[str]) -> str:
        """Returns the other history that the last attempt at each address has met, or an empty string."""
        histories = {self._histories.get(address, "") for address in addresses}
        return histories.pop() if len(histories) == 1 else ""

    def list_histories(self, min_address_count: int) -> list[str]:
        """Returns the other histories that the last attempts have met, once that many addresses have failed."""
        return list(filter(None, self._histories.values())) if len(self._histories) >= min_address_count else []
