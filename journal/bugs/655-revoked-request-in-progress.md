# 655: A revoked admin completed an import

Found by a model-run test of the HTTP API, the commands and the access rules. A manifest that followed its headers 20 s
after the revocation blocked 40 seats.

**Cause.** A request was authenticated once, before its body.

**Fix.** Each submission checks the request's token again, for every application. After a reload the server also ends
the input of a revoked token's connections, so net/http closes them. Closing the socket at once was tried first, and cut
off the end of a stream.

**Cost.** One more hash of the token per request.

**Test.** `TestRevocationEndsARequestInProgress`. In a rerun on real processes no seat was blocked.
