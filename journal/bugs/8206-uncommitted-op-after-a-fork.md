# 8206: An uncommitted op keeps a replica from following a fork (K12; open)

**Found by** the check of entry 2135.

**Attempt.** `mayFollowFork` accepted a disk whose commit is within the fork, once the fork had committed an op of a later view than its head. That was run, and not committed.
It ended `TestKnownBugUncommittedOpKeepsAReplicaFromFollowingAFork`, and failed three tests:

| Test | Failure |
| --- | --- |
| `TestDiskWithAbandonedOpsDoesNotFollowTheFork` | The only disk with an acknowledged op entered the fork. |
| `TestReplacedVotersNeverResumeAndKnowTheirLastCommit` | A replaced voter no longer had the commit of an acknowledged op, which `tail --lost` needs. |
| `TestPromotionsKeepTheirCommonOps` | One history committed two prepares at one op. |

## Why no fix exists

This concerns a fix that discards the op. In run 1 the primary A prepares X, which reaches no peer. In run 2 B syncs X, A acknowledges it to its client, and B's disk is then
replaced by a copy from before X. All lose power, and B and C force a quorum. The three disks are equal in both runs, since A has synced no commit of X. In run 2 A has the only copy
of an acknowledged request, so it must keep its log in both.

A could follow after it has saved that log, as in [7501](7501-too-old-to-compare.md), if `tail --lost` read such files. That was not built.
