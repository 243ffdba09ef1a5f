# 6505: A converted `registry.toml` revoked a credential (D5), and a revert undid a revocation (U4)

**Found by** model-run tests. With CRLF or without its comment, a file made `credentials sync` revoke another operator's credential.

**Cause.** A file without the exact first line was taken for an edit by 0.4, whose revocations are absences, and the editor signed them.

**Fix.** Line ends no longer matter, and a file whose revision this machine has signed is its own. A command never signs an absence: it
stops and names the credentials, and `credentials sync --revoke-deleted` confirms. Dropping the rule would have silently undone real
revocations by 0.4.

**Tests.** `TestConvertedRegistryFileRevokesNothing`, `TestRevocationsOfTheFourthReleaseStayInEffect`.

**U4 remains.** Version 0.4 reads only `registry.toml`, so a node that is reverted to it needs the current file. The commands and the
manual now say so. A node cannot be relied on to rewrite the file: its directory may be read-only, or that of the operator.
