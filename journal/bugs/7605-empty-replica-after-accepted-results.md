# 7605: An empty replica cannot join after changed results were accepted (open)

**Found** earlier. It had an expected failure, and no entry.

**Symptom.** The peers have a checkpoint of the earlier build, and have accepted the results of a changed one. An empty replica replays from op 1 with the changed
build, gets another state hash, and exits at each start.

**Attempt.** A replica without a checkpoint always took a peer's, by the transfer of `skipLongReplay`, also with `KeepsDataInLog`. It joined in 8 of 10 runs
of the test. In the other two it was outvoted first, since it executes during that transfer.

**Why it was dropped.** Winning that race needs a replica that neither executes nor compares until it knows its peers' checkpoints, which changes every join.
With `KeepsDataInLog` it would also record no changes for the skipped ops, which is why `canSkipReplay` excludes such applications. And a replica
with an old checkpoint has the same bug.

**Left to try.** Log the acceptance as an op, before which a replica never executes but loads a checkpoint.

**Test.** `TestKnownBugEmptyReplicaCannotJoinAfterAcceptedResults`.
