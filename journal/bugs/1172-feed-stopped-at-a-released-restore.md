# 1172: The feed stopped at a restore by 2c04144

**Found by** a model-run test of the fixes of entries 554 and 1040. 2c04144 restored an event log, and this build restored
that history without an archived checkpoint. Each read of its events then failed with "op 11 ... does not follow op 10".

**Cause.** A replay computed the restore's op with rules version 3, so its checksum differed from that of 2c04144.

**Fix.** After a restore, a replay continues from whichever of the two ops the next one names as its parent. There is no cost.

**Test.** `TestReplayContinuesAfterTheRestoreOfEitherRelease` failed before. The original case passes.
