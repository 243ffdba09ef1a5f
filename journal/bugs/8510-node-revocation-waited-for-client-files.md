# 8510: `renew --revoke-old` sent its revocation only after it had rewritten the client files (CN11)

Found by a model-run test of the credentials.

**Effect.** Beside 60,000 client files, a revoked gateway key committed requests for 35 s. Beside a damaged one, the command failed and told no node.

**Cause.** Each renewal closed an editor of its own, which rewrites those files, and the exchange followed.

**Fix.** All renewals share the editor that sends its changes first and rewrites the files once.

**Test.** `TestDamagedClientFileDoesNotWithholdTheRevocationOfANode`.

**Cost.** None.
