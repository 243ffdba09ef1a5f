# 9301: Changes during a replacement of the authority missed those without the new certificate

**Found by** a model-run test of the credentials. 0.5 has these bugs too.

**Effects.**
- A connected gateway without the new `authority.crt` kept selling for a revoked token.
- A second operator's `credentials set` exited with 0, and an earlier `set` of the first operator then overrode it.
- That operator's `revoke` said that no node had answered, although it was in effect.
- The earlier authority in `authority.crt` accepted a node certificate that was revoked meanwhile ([8509](8509-authority-excludes-revoked-certificates.md)).

**Causes.** `replace-authority` deleted the earlier key at once. A command counted any change that one side could not verify as a failed exchange, and still edited its outdated registry.

**Fix.** `authority.key` keeps the earlier key until `--finish`, and both sign each new change. Commands use the exchange of the nodes, which compares contents instead of signatures.
A node counts as current if it has each content. `add` and `set` refuse beside a change that the machine cannot verify; `revoke` does not.

**Tests.** `TestNodeWithoutTheNewAuthorityFetchesRevocations`, `TestLaterPolicyOfAnOperatorWithoutTheNewAuthorityWins`, `TestOperatorThatCannotVerifyAChangeSetsNoPolicy`,
`TestSyncSucceedsOnlyIfTheNodeHasEveryContent`, `TestEarlierAuthorityRefusesACertificateRevokedDuringItsReplacement`.
Two older tests expected the false failure of the second operator, and now expect success. Another counts the keys after `--finish` instead of after the first step.

**Cost.** A change during a replacement is stored twice. The earlier key is already trusted until `--finish`, so keeping it exposes nothing. A replacement that 0.5 has begun lacks that key.

**Still open.** See `TestKnownBugNodeMissesARevocationInAReplacementOfTheFifthRelease` and `TestKnownBugCertificateRevokedInAReplacementOfTheFifthReleaseIsAccepted`.
