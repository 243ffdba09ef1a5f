# 8502: A removed replica kept a valid certificate

Found by a model-run reading of 7901, and reproduced on real processes behind a proxy that fails the last check.

**Effect.** `member remove` said that the removal was committed and exited with 1. The certificate stayed valid and in `servers.crt`, and nothing said so.

**Cause.** Any error ended the command before the revocation: the check after the commit, or a cluster file that could not be written.

**Fix.** The revocation depends only on whether the members are removed, and has a timeout of its own.

**Test.** `TestRemovalRevokesTheCertificateAlthoughItsLastCheckFails`.

**Cost.** None.
