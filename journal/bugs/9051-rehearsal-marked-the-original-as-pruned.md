# 9051: A rehearsal marked lost ops of the original as pruned (regression of 8602)

**Found by** a model-run reading of `markPrunedStart`, and reproduced on real processes.

**Effect.** A store had lost its first files, so `tail --archive` of the original exited with 2. A rehearsal in that store ran `archive set-first-op`, and created a start marker of the
original's history. The same command then omitted the lost events and exited with 0.

**Cause.** A replica marked the oldest base before its own first op, whichever history that base belonged to.

**Fix.** It marks only a base of its present history. `restore` and the refill still copy the existing markers of earlier ones.

**Test.** `TestRehearsalMarksNoLostOpOfTheOriginalAsPruned`.

**Cost.** If a store lacks the ops that `set-first-op` has given up within an earlier history, no marker explains that to a reader with an older backup, which reports them as missing.

**Still open.** See `TestKnownBugGivenUpOpsOfAnEarlierHistoryAreMissingForAnOlderBackup`.
