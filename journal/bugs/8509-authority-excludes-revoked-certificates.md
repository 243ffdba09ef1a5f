# 8509: A revoked node key posed as a server to callers that trust the authority (K56, partly open)

Found by a model-run review (833, 6513). 7017 noted that no code had been tried.

**Effect.** HAProxy and browsers need a root, so they trust `authority.crt`, and accepted a revoked key even with the latest file.

**Cause.** They check no revocation, and the file never changed.

**Fix.** They do check name constraints. Each node certificate now has a DNS name with its node and its `NotBefore`, one label per bit, so a revoked range is at most 35 subtrees.
A revocation replaces the authority in `authority.crt` with a copy that has the same subject and key and excludes those. Old and new files accept every valid certificate, so they
can be copied in any order. The original follows under another PEM type, and packlog's programs read only that: signatures name its fingerprint, and a revoked replica must still hear of a fork.

On real processes, curl, HAProxy, Node.js and Python refused the revoked certificate with the new file and accepted the renewed one. A replica of 0.5 served with that file.

A later model-run test (TR2) showed that Chromium accepts the revoked key while its store has both the earlier import and the new file, and refuses it with only the new one. An import adds
to a store, so the manual says to delete the earlier one.

| Option that lost | Why |
| --- | --- |
| `--revoke-old` replaces the authority | Every node needs a new certificate, and every client with an old credential file is locked out, in an emergency. |
| Excluding serial numbers | The operator's machine does not know each certificate that another has issued. |
| Short-lived certificates | They need `authority.key` on a running machine, or the cluster stops when the operator misses a renewal. |

**Open.** A certificate of 0.5 has only names that its successor has too, so no constraint selects it. [9301](9301-changes-during-a-replacement-of-the-authority.md) covers the copy of an earlier authority.

## Why no fix exists

This covers only a caller whose files precede the revocation, that checks no revocation online, and that dials the thief. Its verdict depends on its files, its clock and the thief's
handshake. The revocation changes none of them, and the same handshake had to succeed before it. A shorter validity bounds the time, but does not remove it.

**Tests.** `TestAuthorityFileRefusesRevokedCertificates`, `TestExcludedDomainsCoverExactlyTheEarlierCertificates`. `TestKnownBugRevokedNodeKeyPosesAsAServerToHTTPCallers`
and `TestKnownBugAuthorityFileAcceptsARevokedCertificateOfTheFifthRelease` have the rest.

**Cost.** About 100 bytes per certificate, and up to 3 KB of `authority.crt` per revoked node. A command of 0.5 signs with the copy's fingerprint, which nodes of 0.5 may refuse (8900).
