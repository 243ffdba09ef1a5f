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
    revoked_serial_numbers: frozenset[int]
    revoked_ranges: tuple[tuple[str, float], ...]

    def check_revocation(self, connection: ssl.SSLSocket | ssl.SSLObject) -> None:
        """Must follow each handshake, before the token is sent. Libraries that patch `ssl` ignore a context's hooks."""
        if not self.revoked_serial_numbers and not self.revoked_ranges:
            return
        certificate: Any = connection.getpeercert()
        if not certificate:
            raise ssl.SSLCertVerificationError("the node's certificate is unavailable for the check of its revocation")
        common_name = dict(name[0] for name in certificate["subject"]).get("commonName")
        start_time = ssl.cert_time_to_seconds(certificate["notBefore"])
        if int(certificate["serialNumber"], 16) in self.revoked_serial_numbers or any(
            node_name == common_name and start_time < end_time for node_name, end_time in self.revoked_ranges
        ):
            raise ssl.SSLCertVerificationError(f"the certificate of {common_name} is revoked")


def load_credential(path: str | os.PathLike[str]) -> Credential:
    try:
        content = _FILE_DECODER.decode(Path(path).read_text(encoding="utf-8-sig"))
        if not re.fullmatch(r"[!-~]+", content.token):
            raise ValueError("token is not printable ASCII")
        serial_numbers = frozenset(int(text, 16) for text in content.revoked_certificates)
        ranges = tuple(
            (node_name, datetime.fromisoformat(end).timestamp())
            for node_name, _, end in (text.partition(" before ") for text in content.revoked_ranges)
        )
        return Credential(content.token, _create_tls_context(content), serial_numbers, ranges)
    except (msgspec.DecodeError, ValueError, TypeError, ssl.SSLError) as error:
        raise ValueError(f"credential_file {path} is invalid: {error}") from None


def _create_tls_context(content: _CredentialFile) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_verify_locations(cadata=content.authority)
    return context
