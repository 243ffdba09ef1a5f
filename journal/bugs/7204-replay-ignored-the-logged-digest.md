# 7204: After a power loss, a replay could change acknowledged results

**Found by** reading, in a model-run test of consensus: a replica's own execution never compared `PrepareHeader.Results`. That is real.

**Effect.** A replica checked its replay only against `results-digest`, which is not synced. After a power loss on all machines, a build with a changed rule or a
nondeterministic state machine replayed acknowledged events to other results, and all replicas agreed on those. The same held for a corrupt file.

**Fix.** At its start a replica finds the last digest in its log. If neither its checkpoint nor the file covers that op, the replay must reproduce it
before any result or checkpoint. A digest covers all earlier results, so one comparison suffices. Deleting the file still accepts new results. Its name is now synced
when it is created, so that a power loss cannot pass for that.

Comparing every prepare was rejected. A replica with damaged memory would be told to delete the file instead of being outvoted, and the old digests would stop
every lagging replica after accepted results. The ops that a replica fetches later need no check: a majority includes one that had them at its start, or still runs.

The lead's other half, a lost state hash that is logged as confirmed, has had no trigger since [6001](6001-digest-of-a-dead-process.md) and
[6002](6002-hashes-of-a-replaced-history.md).

**Test.** `TestReplicasCheckTheDigestInTheirLogsAfterAPowerLoss`. The seeds with lossy forks run with the check.

**Cost.** One sync of the directory at the first start, and usually two reads of the log at each. Each executed op costs one more comparison of integers.

## The last results

**Effect.** No digest covered the results of the last 100 ms. Three processes of `examples/counter` were killed at a reply, lost their watermarks and the content of `results-digest`,
and started a build that doubles each amount. The acknowledged 1 was then 2 in two of three runs.

**Fix.** A library's replica releases replies, changes and reads only up to the op that a committed prepare's digest covers. The primary logs an empty prepare at once if a reply waits, and
stays within the 255 ops that a digest can refer back. Without a waiting reply it keeps the delay of 100 ms, because a machine that records a change in each prepare would never be idle.
No format changes. All three replicas now exit in each of those runs.

Syncing `results-digest` instead was rejected. The primary's file alone lets the backups serve the new results, and a backup would have to sync a digest before a majority agrees with it.
After damaged memory it would then refuse its own correct replay.

**Tests.** `TestChangedBuildIsRefusedAfterAPowerLossAtAReply` and `TestAgreedResultsArePublishedOnceALoggedDigestCoversThem`. The former replaces the known-bug test, which cut each log after the event's op.
A power loss cannot do that any more, so it cuts them after the last op that a replica had executed at the reply.

**Cost.** A second commit, which under load is the next prepare. Three alternating runs of 5 s of `examples/counter` on an idle machine with 32 cores, in ms:

| Requests/s | p50 before | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| 50 | 2.3, 1.8, 1.8 | 2.8, 2.2, 2.1 | 7.2, 3.7, 5.2 | 8.0, 4.6, 3.5 |
| 20,000 | 2.0, 1.6, 1.5 | 2.9, 2.4, 2.2 | 7.2, 4.4, 3.4 | 6.5, 7.0, 4.0 |

On an overloaded machine, one of three runs at 50 requests/s had a p99 of 103 ms, and the other five runs of both builds 10 to 14 ms.

A model-run test found one more cost. If an idle machine records a change in each prepare, the median `QueryState` takes 101 ms instead of 10. The primary does not know of a backup's waiting read.

**Not covered.** Ticketing does not wait, so no digest covers its last op ([792](792-replay-with-other-results.md)). Its rules change only with a release, which must replay the samples of the earlier ones.
A confirmed checkpoint also releases its ops, because a full log cannot take their digest. They are then uncovered until a majority has stored it.

**Still open.** See `TestKnownBugChangedTicketingBuildReplaysTheLastOpBeforeAPowerLoss` and `TestKnownBugCheckpointReleasesResultsBeforeTheirDigestIsStored`. The latter shows the release, without a power loss.
