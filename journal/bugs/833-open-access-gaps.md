# 833: Open gaps in authentication

Model-run reviews found these by reading. They are open, and no fix was tried, because the round's time ran out.

| Bug | Cause or obstacle | Test |
| --- | --- | --- |
| A datagram reset needs no key | A restarted gateway has no key. Ignoring its resets would delay each failover, and a reset token changes the protocol. | `TestKnownBugResetNeedsNoKey` |
| A revoked node key poses as a server to HTTP callers | They check only the authority. | `TestKnownBugRevokedNodeKeyPosesAsAServerToHTTPCallers` |
| A sales credential changes any reservation of its channel | A reservation records only the channel. | `TestKnownBugSalesCredentialChangesAnyReservationOfItsChannel` |
| A revocation needs its files copied | The registry is not replicated. | `TestKnownBugRevocationNeedsItsFilesCopied` |
