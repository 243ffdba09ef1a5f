# 6503: The Python client skipped its revocation check (FLD1, FLD2)

**Found by** a model-run test of cases from public bug reports. With truststore or eventlet the client sent its token to a revoked
node, and with gevent each call raised `TypeError`.

**Cause.** The check was in subclasses assigned to `SSLContext.sslsocket_class` and `sslobject_class`. Those libraries replace the context
with one that ignores them, or the socket with one whose `do_handshake` has no parameter.

**Fix.** Both clients call `Credential.check_revocation` themselves after a handshake, and refuse a node whose certificate they cannot read.

**Test.** `TestPythonClientRefusesARevokedNodeWithPatchedSSL`. **Cost.** None.
