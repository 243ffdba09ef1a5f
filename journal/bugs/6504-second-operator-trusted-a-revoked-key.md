# 6504: A second operator's files trusted a revoked key (C3)

**Found by** a model-run test of credentials. After `renew --revoke-old` on two machines in turn, the second one's client files and
`servers.crt` accepted the key that the first had revoked. `credentials sync` repaired neither.

**Cause.** `renew` and `replace-authority` wrote those files before any exchange, and no exchange rewrote them.

**Fix.** Both commands exchange first, as does `member add`. An `Editor` refreshes the files whenever its registry has gained a revoked certificate, from
whichever source, and `sync` always compares them. If no node answers, `renew` still works, because the nodes' certificates may
have expired; it says that `sync` must precede the copying.

**Test.** `TestSecondOperatorsFilesRefuseTheKeyThatTheFirstHasRevoked`.

**Cost.** `renew` and `sync` read every client file, and `renew` waits up to 2 s for silent nodes.
