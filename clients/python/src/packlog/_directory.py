import math
import random
import re
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

from .models import Gateway

DEFAULT_SILENCE_TIMEOUT = 0.5
_MIN_SILENCE_TIMEOUT = 0.1
_MAX_SILENCE_TIMEOUT = 12.0  # A node answers with 504 after 10 s.
_RAISED_TIMEOUT_DURATION = 10.0
_OVERLOAD_MOVE_INTERVAL = 1.0
_FAILURE_RETENTION = 60.0
_MAX_LEARNED_FAILURE_COUNT = 2
_ADDRESS_PATTERN = re.compile(r"(?:(?:[\w-]{1,63}\.)*[\w-]{1,63}\.?|\[[0-9a-fA-F:.]+\]):(\d{1,5})", re.ASCII)


@dataclass(eq=False)
class Node:
    address: str
    zone: str | None = None
    priority: float = field(default_factory=random.SystemRandom().random)
    """Spreads the clients over the nodes. The lowest is preferred."""
    failure_time: float = -math.inf
    is_listed: bool = False
    """Whether the last list of gateways has the node."""


class Directory:
    """Selects the node of each attempt. Threads need no lock: a lost update only costs a further attempt."""

    def __init__(self, addresses: Sequence[str], silence_timeout: float = DEFAULT_SILENCE_TIMEOUT) -> None:
        if not _MIN_SILENCE_TIMEOUT <= silence_timeout <= _MAX_SILENCE_TIMEOUT:
            expected = f"{_MIN_SILENCE_TIMEOUT:g} to {_MAX_SILENCE_TIMEOUT:g} seconds"
            raise ValueError(f"silence_timeout is {silence_timeout}, expected {expected}")
        if isinstance(addresses, str) or not addresses:
            raise ValueError(f"addresses is {addresses!r}, expected a list with at least one host:port")
        for address in addresses:
            match = _ADDRESS_PATTERN.fullmatch(address)
            if not match or not 0 < int(match[1]) < 65536:
                raise ValueError(f"address is {address!r}, expected host:port")
        self._configured_nodes = {address: Node(address) for address in addresses}
        self._silence_timeout = silence_timeout
        self._raised_timeout = (silence_timeout, -math.inf)
        self._learned_failure_count = 0
        self._overload_move_time = -math.inf
        self.nodes = self._configured_nodes
        self.current_node = self.get_preferred_node()

    def get_preferred_node(self) -> Node:
        return min(self.nodes.values(), key=lambda node: (not node.is_listed, node.priority))

    def set_gateways(self, gateways: Sequence[Gateway]) -> None:
        nodes = dict(self._configured_nodes)
        for gateway in gateways:
            node = nodes[gateway.address] = self.nodes.get(gateway.address) or Node(gateway.address)
            node.zone = gateway.zone
        listed_addresses = {gateway.address for gateway in gateways}
        for node in nodes.values():
            node.is_listed = node.address in listed_addresses
        self.nodes = nodes

    def leave_node(self, failed_node: Node) -> None:
        """Moves to the node with the oldest failure, and among those without a recent one to another zone.

        A firewall may hide the learned nodes, so a configured one follows every two of those.
        """
        failed_node.failure_time = time.monotonic()
        oldest_time = failed_node.failure_time - _FAILURE_RETENTION
        if self.current_node is failed_node:
            is_learned = failed_node.address not in self._configured_nodes
            self._learned_failure_count = count = self._learned_failure_count + 1 if is_learned else 0
            self.current_node = min(
                (self.nodes if count < _MAX_LEARNED_FAILURE_COUNT else self._configured_nodes).values(),
                key=lambda node: (max(node.failure_time, oldest_time), node.zone == failed_node.zone, node.priority),
            )

    def leave_overloaded_node(self, node: Node) -> bool:
        """Returns whether another node is current. It moves rarely, because each move costs handshakes."""
        if self.current_node is node and time.monotonic() >= self._overload_move_time:
            self._overload_move_time = time.monotonic() + _OVERLOAD_MOVE_INTERVAL
            self.leave_node(node)
        return self.current_node is not node

    def get_silence_timeout(self) -> float:
        timeout, end_time = self._raised_timeout
        return timeout if time.monotonic() < end_time else self._silence_timeout

    def raise_silence_timeout(self, expired_timeout: float) -> None:
        """Keeps later calls from repeating their requests while the whole cluster is slow."""
        timeout = min(2 * expired_timeout, _MAX_SILENCE_TIMEOUT)
        if timeout >= self.get_silence_timeout():
            self._raised_timeout = (timeout, time.monotonic() + _RAISED_TIMEOUT_DURATION)
