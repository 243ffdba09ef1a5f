import os
import time
from collections import defaultdict, deque
from contextlib import suppress
from http.client import HTTPConnection

from ._credential import SERVER_NAME, Credential
from ._policy import IDLE_TIMEOUT, Attempt


class ConnectionPool:
    """Has the idle connections of the blocking client. The operations of a deque are atomic, so it needs no lock."""

    def __init__(self, credential: Credential | None) -> None:
        self._credential = credential
        # The key has the process ID, because a forked process could read its parent's responses.
        self._idle: defaultdict[tuple[int, str], deque[tuple[HTTPConnection, float]]] = defaultdict(deque)

    def open_connection(self, attempt: Attempt) -> HTTPConnection:
        connection = HTTPConnection(attempt.node.address, timeout=attempt.silence_timeout)
        connection.auto_open = 0  # It would reconnect without TLS.
        connection.connect()
        if self._credential:
            try:
                connection.sock = self._credential.tls_context.wrap_socket(connection.sock, server_hostname=SERVER_NAME)
                self._credential.check_revocation(connection.sock)
            except BaseException:
                connection.close()
                raise
        return connection

    def acquire_connection(self, attempt: Attempt) -> HTTPConnection:
        idle = self._idle[os.getpid(), attempt.node.address]
        with suppress(IndexError):
            while True:
                connection, expiry_time = idle.pop()
                if time.monotonic() < expiry_time:
                    if connection.sock.gettimeout() != attempt.silence_timeout:  # Setting it is a system call.
                        connection.sock.settimeout(attempt.silence_timeout)
                    return connection
                connection.close()
        return self.open_connection(attempt)

    def release_connection(self, attempt: Attempt, connection: HTTPConnection) -> None:
        if connection.sock is None:
            self.close_node_connections(attempt)
        else:
            self._idle[os.getpid(), attempt.node.address].append((connection, time.monotonic() + IDLE_TIMEOUT))

    def close_node_connections(self, attempt: Attempt) -> None:
        """After one connection has failed, each of the others would cost an attempt, also behind a load balancer."""
        _close_connections(self._idle[os.getpid(), attempt.node.address])

    def close(self) -> None:
        for idle in list(self._idle.values()):
            _close_connections(idle)


def _close_connections(idle: deque[tuple[HTTPConnection, float]]) -> None:
    with suppress(IndexError):
        while True:
            idle.pop()[0].close()
