import os
import re
import ssl
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

import msgspec

SERVER_NAME = "node.packlog.internal"


class _CredentialFile(msgspec.Struct):
    token: str
    authority: str
    revoked_certificates: tuple[str, ...] = ()
    revoked_ranges: tuple[str, ...] = ()


_FILE_DECODER = msgspec.json.Decoder(_CredentialFile)


@dataclass(frozen=True)
class Credential:
    token: str = field(repr=False)
    tls_context: ssl.SSLContext


def load_credential(path: str | os.PathLike[str]) -> Credential:
    try:
        content = _FILE_DECODER.decode(Path(path).read_text(encoding="utf-8-sig"))
        if not re.fullmatch(r"[!-~]+", content.token):
            raise ValueError("token is not printable ASCII")
        return Credential(content.token, _create_tls_context(content))
    except (msgspec.DecodeError, ValueError, TypeError, ssl.SSLError) as error:
        raise ValueError(f"credential_file {path} is invalid: {error}") from None


def _create_tls_context(content: _CredentialFile) -> ssl.SSLContext:
    """Returns a context whose handshake fails with a revoked node, so that no token is sent there."""
    serial_numbers = {int(text, 16) for text in content.revoked_certificates}
    ranges = [
        (node_name, datetime.fromisoformat(end).timestamp())
        for node_name, _, end in (text.partition(" before ") for text in content.revoked_ranges)
    ]

    def check_revocation(connection: ssl.SSLSocket | ssl.SSLObject) -> None:
        certificate: Any = connection.getpeercert()
        common_name = dict(name[0] for name in certificate["subject"]).get("commonName")
        start_time = ssl.cert_time_to_seconds(certificate["notBefore"])
        if int(certificate["serialNumber"], 16) in serial_numbers or any(
            node_name == common_name and start_time < end_time for node_name, end_time in ranges
        ):
            raise ssl.SSLCertVerificationError(f"the certificate of {common_name} is revoked")

    class CheckedSocket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            check_revocation(self)

    class CheckedObject(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            check_revocation(self)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_verify_locations(cadata=content.authority)
    context.sslsocket_class, context.sslobject_class = CheckedSocket, CheckedObject
    return context
