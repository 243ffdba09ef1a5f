# 8104: A start forgot that the watermark had proved an old copy (rest of 7014)

**Found by** a model-run test of 7500, and reproduced on real processes.

**Symptom.** Two disks had an acknowledged hold. One was lost, and the other was replaced with an old copy without a reboot. The cluster
resumed in the same history without the hold, and `status` called it healthy.

**Cause.** The start deleted the watermark that the log did not reach. The copy then counted as an intact disk.

**Fix.** Storage records the watermark's position as the lost position, like that of a damaged log, before the replica deletes the watermark.

**Test.** `TestOldCopyBelowItsWatermarkCountsAsABadDisk`.

**Cost.** Such a disk does not follow a fork that ends before its watermark. A majority of them waits for `recover --trust-disk`.
