# 1663: An interrupted `replace-authority` left a key that matched no certificate

**Found by** a model-run test of the operator's tools, as a lead. A unit test confirmed it.

**Symptom.** After a failed write of `authority.crt`, a renewal failed with "private key does not match public key". Running nodes use no such key.

**Cause.** `writeAuthority` replaced `authority.key` before `authority.crt`.

**Fix.** The key file holds both keys until the certificate is replaced, and `loadAuthority` selects the one that matches. No attempt failed.
**Cost:** after an interruption, the unused key stays in the file until the next replacement.

**Test.** `TestAuthorityIssuesCertificatesAfterAnInterruptedReplacement`.
