# 654: A revoked node certificate kept reading the feed

Found by a model-run test of the HTTP API, the commands and the access rules. A stream that was opened with a gateway's
certificate delivered customer IDs after `renew --revoke-old`.

**Cause.** `IsValid` was always true for a node, whose responses were assumed to be short.

**Fix.** The principal keeps its certificate, which is verified again after each reload.

**Cost.** One verification per stream and reload.

**Test.** `TestNodePrincipalEndsWithItsCertificate`. In a rerun on real processes the stream received no change.
