# 7014: `status` advised an empty directory beside an old copy of a disk

Found by a model-run test of 7500, which caused it.

**Effect.** One disk of three was lost, and another was an old copy. The new advice to start the first one empty let the cluster serve in the same history without
an acknowledged sale, and without a pause. The forced quorum that 0.5 advised pauses the sales and reports the loss.

**Cause.** The advice counts the disks that are known to be bad, and an old copy looks intact.

**Fix.** Each such advice, and the runbook, names that condition. Only the operator knows it after a reboot.

Without a reboot the watermark proves the old copy, and the cluster waits ([8104](8104-start-forgot-a-proved-old-copy.md)).

**Tests.** `TestAbsentReplicaIsEmptiedOnlyBesideIntactDisks` and the other tests of the advice.
