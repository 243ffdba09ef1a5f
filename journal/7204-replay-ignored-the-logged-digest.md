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

**Not covered.** No digest covers the results of the last 100 ms before the power loss, nor in ticketing those of the last op ([792](792-replay-with-other-results.md)).
`TestKnownBugChangedBuildReplaysTheLastResultsBeforeAPowerLoss` shows the former. A fix must sync the digest before each reply, which is a second write per request, and was not tried.

**Cost.** One sync of the directory at the first start, and usually two reads of the log at each. Each executed op costs one more comparison of integers.
