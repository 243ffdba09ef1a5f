# 1409: `status` called the offset of a short-lived consumer lost

**Found by** `TestTailResumesIfOnlyOpsWithoutLaterChangesAreRecycled`, which failed in 3 of 9 runs on a busy machine.

**Cause.** A replica stored the consumers' offsets at most every 10 s. If a write fell between the registration of `tail --consumer`
and its last report, and all replicas were killed within those 10 s, they kept only the first offset. The consumer itself lost nothing.

**Fix.** The limit is gone, so the maintenance stores a changed offset within a second.

**Cost.** Up to one small synced write per second while a named consumer advances. Replicas that all crash within that second still
overstate the lag until the consumer reports again.

**Test.** `TestOffsetOfAShortLivedConsumerSurvivesACrash` fails without the fix.
