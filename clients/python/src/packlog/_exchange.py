"""One request of the blocking client. http.client takes about twice the CPU time; see journal/3150."""

import gzip
from http.client import HTTPConnection, HTTPException

from httptools import HttpParserError, HttpParserUpgrade, HttpResponseParser

from ._policy import Attempt, Response

_READ_SIZE = 16384  # A TLS record.


class _Receiver:
    """Has the callbacks of the parser."""

    def __init__(self) -> None:
        self.headers: dict[bytes, bytes] = {}
        self.body_parts: list[bytes] = []
        self.on_body = self.body_parts.append
        self.is_complete = False

    def on_message_begin(self) -> None:
        if self.is_complete:
            raise HTTPException("the node sent two responses to one request")

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.lower()] = value

    def on_message_complete(self) -> None:
        self.is_complete = True


def exchange_messages(connection: HTTPConnection, attempt: Attempt) -> Response:
    """Closes a connection that takes no further request. After an exception, the caller must close it."""
    body = attempt.body or b""
    fields = "".join([f"{name}: {value}\r\n" for name, value in attempt.headers.items()])
    head = f"{attempt.method} {attempt.path} HTTP/1.1\r\nHost: {attempt.node.address}\r\n{fields}"
    # Each system call passes the interpreter lock to another thread, so the request is one write.
    connection.sock.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
    receiver = _Receiver()
    parser = HttpResponseParser(receiver)
    while not receiver.is_complete:
        if not (data := connection.sock.recv(_READ_SIZE)):
            raise EOFError("the connection ended before the end of the response")
        try:
            parser.feed_data(data)
        except (HttpParserError, HttpParserUpgrade) as error:
            raise HTTPException(f"the response is invalid: {error}") from error
    if (status_code := parser.get_status_code()) < 200:  # The final response would answer the next request.
        raise HTTPException(f"the response has status {status_code}, expected at least 200")
    if receiver.headers.get(b"connection", b"").lower() == b"close":
        connection.close()
    body = b"".join(receiver.body_parts)
    if receiver.headers.get(b"content-encoding") == b"gzip":
        body = gzip.decompress(body)
    retry_after, history, gateway_digest = [
        receiver.headers.get(name, b"").decode("latin-1")
        for name in (b"retry-after", b"packlog-history", b"packlog-gateways")
    ]
    return Response(status_code, retry_after, body, history, gateway_digest)
