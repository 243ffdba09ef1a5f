# 545: A returning replica archived pruned ops again

**Found by** a model-run test of the backup tools. `verify` then reported a gap, and `tail --archive` stopped at it.

**Cause.** A replica without files started at its oldest op.

**Fix.** A prune leaves a start marker. Replicas archive nothing before it, and readers ignore a gap before it.

**Cost.** A new kind of file.

**Test.** `TestPrunedOpsAreNotArchivedAgain` failed in a build with the backup and archive fixes disabled. The case
passes on real processes.
