# 883: `tail --archive` printed discarded events after a prune

**Found by** a model-run check of the backup fixes. The bug of entry 548 returned once the restored history was pruned.

**Cause.** Only that history's first file showed the op to which it was restored.

**Fix.** Each op is also compared with the origin in the IDs of the other histories. An ID that 2c04144 drew has none,
so there it still takes the first file.

**Cost.** Two hashes per op and later history. One such comparison in 2^32 matches by chance; `tail` then fails and
names the offset at which to continue.

**Test.** `TestTailOmitsDiscardedEventsAfterAPruneOfTheRestoredHistory` failed before the fix. It runs real processes.
