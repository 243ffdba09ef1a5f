import ssl
from collections import Counter
from typing import Any
from weakref import WeakKeyDictionary

import aiohttp
from aiohttp.connector import Connection

from ._credential import Credential
from ._policy import IDLE_TIMEOUT


class CheckingConnector(aiohttp.TCPConnector):
    """Has the connections of the asyncio client, and returns none to a node whose certificate is revoked."""

    def __init__(self, credential: Credential | None) -> None:
        super().__init__(ssl=credential.tls_context if credential else True, limit=0, keepalive_timeout=IDLE_TIMEOUT)
        self._credential = credential
        # Each failure at an address starts a new generation of its connections.
        self._generations: Counter[str] = Counter()
        self._checked_protocols: WeakKeyDictionary[object, int] = WeakKeyDictionary()

    def expire_connections(self, address: str) -> None:
        """After one connection has failed, each of the others would cost an attempt, also behind a load balancer."""
        self._generations[address] += 1

    async def connect(self, req: aiohttp.ClientRequest, *args: Any, **kwargs: Any) -> Connection:  # noqa: ANN401
        generation = self._generations[req.url.raw_authority]
        connection = await super().connect(req, *args, **kwargs)
        while self._checked_protocols.get(connection.protocol, generation) < generation:
            connection.close()
            connection = await super().connect(req, *args, **kwargs)
        if connection.protocol not in self._checked_protocols:
            self._check_revocation(req, connection)
            self._checked_protocols[connection.protocol] = generation
        return connection

    def _check_revocation(self, request: aiohttp.ClientRequest, connection: Connection) -> None:
        if not self._credential:
            return
        try:
            tls_object = connection.transport and connection.transport.get_extra_info("ssl_object")
            if not tls_object:
                raise ssl.SSLError("the node has closed the connection after the handshake")
            self._credential.check_revocation(tls_object)
        except ssl.SSLError as error:
            connection.close()
            raise aiohttp.ClientConnectorCertificateError(request.connection_key, error) from error
