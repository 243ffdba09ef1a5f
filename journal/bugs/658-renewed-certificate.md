# 658: A node presented its revoked certificate for 10 s

Found by a model-run test of the HTTP API, the commands and the access rules. After `renew --revoke-old`, its lists got
503 for almost 10 s.

**Cause.** The node kept its client of the admin listeners for that long.

**Fix.** It also replaces that client after a reload of the credentials.

**Cost.** None.

**Test.** `TestReplicaReaderUsesARenewedCertificateAtOnce`. In a rerun on real processes the lists worked at once.
