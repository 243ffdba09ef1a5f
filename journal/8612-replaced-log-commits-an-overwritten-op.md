# 8612: A replaced history commits an op that it had overwritten (open)

**Found by** seed 7510519 of `ticketing-promotions`. It has not been run on real processes.

**Effect.** A view had replaced op 232 of the earlier primary, and committed two ops. The disks with those were lost, and another region was promoted. The earlier primary and a refilled
replica then executed its op 232, which no client had been acknowledged. `tail --lost` reads that log. Its exit code in this case was not checked.

**Cause, from the trace.** `commitReplacedLog` counts refilled disks for its majority.

No fix was attempted.

**Test.** `TestKnownBugReplacedHistoryCommitsAnOverwrittenOp` runs the seed.
