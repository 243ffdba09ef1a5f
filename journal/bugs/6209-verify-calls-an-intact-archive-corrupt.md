# 6209: `verify` called an intact archive corrupt (A8)

**Found by** a model-run test of the archive, during a retention's prune and after 503 for one object.

**Cause.** Every error counted as a problem of the archive. **Fix.** A failed read fails the command. After a vanished object it lists again and continues, so a prune or a merge is no gap, and a deletion still is.

**Tests.** `TestFailedReadIsNoCorruption`, `TestVerifyReportsAVanishedFileOnlyWithoutAPrune`. **Cost.** None.
