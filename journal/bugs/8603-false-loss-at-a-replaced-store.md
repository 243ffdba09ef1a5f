# 8603: The replacement of the only store recorded a false loss (rest of A12)

**Found by** a model-run test of the operator's tools.

**Effect.** Ticketing lost its only store while two logs had every op. The third replica had a short log, and recorded the new store first. The catalog then had an
"Accepted loss" of the earlier ops, nobody uploaded them, and `tail` later omitted 2,230 of 12,945 sales with exit code 0.

**Cause.** The first store gives up the ops before its start, and one replica decided that start from its own log.

**Fix.** It asks the peers for the op from which each can archive the whole rest, and takes the lowest. A peer without an archive does not count: it recycles its log before a rolling restart reaches it.
If a peer is silent or has yet to catch up, the store is recorded at once and nothing is given up. If an answering log has been cut by its retention, the replica asks again
in the background, and records the gap once every peer has answered. `archive accept-loss` meanwhile refuses and names the silent replica, and `--force` accepts the loss.

**Failed first version.** It recorded the store only once every peer had answered. A model-run test showed that an unmounted volume was then taken for the unrecorded store, which lost
archived sales, and that the stale log of a returning replica made recycled ops required for good.

The same stale upload left a hole after a rolling restart under load, also before this fix. The gap now includes it, and a read from `oldest` starts after it instead of failing there.

**Tests.** `TestOldestFollowsAHoleOfOpsThatAreGivenUp`, `TestFirstStoreGivesUpNoOpThatAPeerCanArchive`, `TestFirstStoreOfAShortLogGivesUpNoOpBesideASilentPeer`,
`TestFirstStoreGivesUpNoOpUntilASilentPeerAnswers`, and on real processes `TestFirstStoreGetsTheOpsOfASilentLongerLog` and `TestFirstStoreGivesUpRecycledOpsOnceEveryReplicaAnswers`.

**Second version.** It gave the ops up beside a silent peer if an answering log had recycled. That peer may have a longer log, as beside a small disk.

**Cost.** A read from `oldest` fails until the silent replica answers, and up to a minute longer, or the operator accepts the loss. The pending decision is only in memory,
which needs no new format: after a restart of the replicas that have it, the operator must accept the loss.
If a replica records the first store and then still needs a state transfer, the skipped ops are truly in no store, and `status` reports them too.

**Still open.** See `TestKnownBugRestartForgetsTheDeferredStartOfAFirstStore`.
