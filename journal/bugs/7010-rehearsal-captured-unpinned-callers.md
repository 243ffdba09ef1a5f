# 7010: A rehearsal captured HTTP callers without a pinned cluster

Found by a model-run test of the clients that follow a restore.

**Effect.** Without TLS, a rehearsal had the address of one of three gateways, and the other two were down for 2 s. `AppendWithKey`, and a Python client with
`disable_discovery`, then wrote to the rehearsal, and lost up to 80 acknowledged events each.

**Cause.** The HTTP callers of all four languages took any other history after one round of failures, although the other addresses were merely down.

**Fix.** They move only if the last attempt at every address has met the same other history.
The first version required that of every caller. A model-run test then found that none followed a forced quorum of a disk without metadata, which has a new root and usually a dead address.
No rehearsal answers a caller with TLS or a pinned cluster, so those keep the earlier rule (`TestClientWithAPinnedClusterFollowsANewRootBesideADeadNode`).

**Tests.** `TestTrackerAdoptsOnlyAHistoryThatEveryAddressServes`, `TestRehearsalAtOneAddressCapturesNoClientWithoutAPinnedCluster`.

**Cost.** Such a caller does not follow a restore while one of its addresses is down. Neither do the binary clients
(`TestKnownBugClientNeverFollowsARestoreThatLacksAGateway`).

**Open.** A rehearsal with all its addresses looks like a restore, which the manual of 0.5 promises to follow
(`TestKnownBugRehearsalAtTheOnlyAddressCapturesAnUnpinnedCaller`). A flag of `restore` that marks a rehearsal was still to try; 8500 has the fix.
