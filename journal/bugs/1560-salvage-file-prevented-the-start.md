# 1560: The salvage file prevented a start with a corrupt checkpoint

**Found.** A model-run fault test with small disks. A replica with 110 MiB of log, 65 MiB of free space and a corrupt checkpoint
failed each start with "no space left on the data disk".

**Cause.** The fix of 1042 writes `salvaged-prepares` first. Only `Open` repeated the recovery without that file; `DiscardCheckpoint` did not.

**Fix.** `DiscardCheckpoint` repeats it too. The prepares then stay only in memory.

**Test.** `TestCorruptCheckpointIsDiscardedWithoutSpaceForTheSalvageFile`.
