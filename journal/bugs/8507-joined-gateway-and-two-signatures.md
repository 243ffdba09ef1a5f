# 8507: A joined gateway did not start during the replacement of the authority (CN4)

Found by a model-run test of the credentials.

**Effect.** A gateway that had the final `authority.crt` before the replicas exited with "no replica has sent the registry".

**Cause.** The replicas offer each change with both signatures, and the old one failed the exchange.

**Fix.** A node skips a change of an unknown authority. The exchange succeeds only if it then has the same content with a trusted signature, so no revocation is missed.

**Test.** `TestNodeWithOnlyTheNewAuthoritySyncsWithOneThatHasBoth`.

**Cost.** Each poll repeated that work, until 8906.
