import ssl
from typing import Any
from weakref import WeakSet

import aiohttp
from aiohttp.connector import Connection

from ._credential import Credential
from ._policy import IDLE_TIMEOUT


class CheckingConnector(aiohttp.TCPConnector):
    """Has the connections of the asyncio client, and returns none to a node whose certificate is revoked."""

    def __init__(self, credential: Credential | None) -> None:
        super().__init__(ssl=credential.tls_context if credential else True, limit=0, keepalive_timeout=IDLE_TIMEOUT)
        self._credential = credential
        self._checked_protocols: WeakSet[object] = WeakSet()

    async def connect(self, req: aiohttp.ClientRequest, *args: Any, **kwargs: Any) -> Connection:  # noqa: ANN401
        connection = await super().connect(req, *args, **kwargs)
        if self._credential and connection.protocol not in self._checked_protocols:
            try:
                tls_object = connection.transport and connection.transport.get_extra_info("ssl_object")
                if not tls_object:
                    raise ssl.SSLError("the node has closed the connection after the handshake")
                self._credential.check_revocation(tls_object)
            except ssl.SSLError as error:
                connection.close()
                raise aiohttp.ClientConnectorCertificateError(req.connection_key, error) from error
            self._checked_protocols.add(connection.protocol)
        return connection
