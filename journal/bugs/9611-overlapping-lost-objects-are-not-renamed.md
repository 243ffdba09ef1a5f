# 9611: The majority does not rename overlapping lost objects (open)

**Found by** a model-run test of [9451](9451-isolated-replica-uploaded-lost-ops.md) on real processes.

**Symptom.** Two replicas had uploaded overlapping objects before a rollback. The majority renamed none in the 20 to 55 s observed, and `tail --archive` and `restore` exited with 1.

**Cause.** The overlap begins a `fileRun` after the commit, which stays selected. So `refreshListing` repeats `compareWithLog` in each pass, and `confirmedOp` does not get ahead of `comparedOp`.

**Not fixed.** Keeping the `comparedOp` of the first contradiction is not enough, since that run would stay in the store, after a gap. Abandoning each run that overlaps an abandoned one
changes `SelectFiles`, which decides for every reader and every rename. Neither was attempted.

**Test.** `TestKnownBugOverlappingLostObjectsAreNotRenamed`, whose control without the overlap gets the rename.
