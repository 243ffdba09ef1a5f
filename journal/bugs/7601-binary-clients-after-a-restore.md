# 7601: The Go and TypeScript clients never followed a restore (H3)

**Found by** a model-run test of the HTTP clients (6611).

**Symptom.** After a restore at the same addresses without TLS, a running `Client` stopped for good with `wrong_cluster`.

**Cause.** A restore has a new cluster ID. The client pins the first one, and the protocol could not say which cluster the new one continues.

**Fix.** Before `wrong_cluster`, a gateway sends an authenticated client the roots of the histories that its cluster continues. Its event loop
reads them from a cache, which a goroutine fills from the replicas when a client first asks. A root that the client has used begins a check:
one attempt at every known address, without a welcome. The client pins the new cluster if that has answered at every listed address, and no other
address has answered otherwise. The next history frame ends the session, as after a fork, so no request moves to the restored cluster with its
sequence. Such refusals do not stop the client, since the gateways of a restore start one by one.

A mark on each gateway, kept until its next attempt, was not built: a rehearsal that moves between addresses would leave outdated marks.

**Tests.** `TestBinaryClientFollowsARestore` was the expected failure. `TestSessionFollowsARestoreThatHasReplacedEveryGateway`,
`TestSessionStopsAtAClusterThatItCannotCheck`, `TestOnlyAPermittedClientThatAsksGetsTheLineage` and `restore.test.ts` check the limits. The TypeScript client also followed
two restores on real processes, in a run that is not in the suite. In `policy-vectors.json` only the flags of the hello changed.

**Cost.** A frame type and a flag, which 0.5 ignores. Beside a rehearsal, or a cluster that has never served, calls time out with the last
attempt's failure, where the client used to stop.

## What stays open

A client does not follow if it knows fewer than two gateways, or not all (`TestKnownBugClientWithOneKnownGatewayStopsAtARestore`): with one gateway, behind
a proxy, or with discovery or the standby connection turned off. It cannot check the other addresses then, and a rehearsal at its one address
sends the same bytes as a restore (6065). A mark that the operator gives a restore would tell them apart. 8500 adds it.
