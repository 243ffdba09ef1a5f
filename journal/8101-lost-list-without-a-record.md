# 8101: `tail --lost` omitted an unrecorded promotion (rest of 7803)

**Found by** a model-run test of journal 7105.

**Symptom.** West was promoted and lost its disks. East was promoted, and refilled west. Without the operator's record the list was empty, with exit code 0.

**Cause.** A refilled standby looked like one that had followed the fork, and only the record named the abandoned histories.

**Fix.** The `ForkRecord` has the abandoned forks ([8100](8100-forks-that-did-not-know-each-other.md)), and for each fork the members that were
silent or had lost their logs. Each disk stores the first history whose log it has brought into a fork. The list fails if most of a region was
unknown at a fork and has shown no log from before it since.

**Tests.** `TestLostListFailsForAPromotionThatOnlyTheForkHasRecorded`, `TestLostListFailsUnlessASilentRegionReturnsWithItsLogs`, and on real
processes `TestLostListFailsAfterAnUnrecordedPromotionHasLostItsDisks`.

**Cost.** Exit code 1 also if such a region was never promoted.

**Remains.** East may refill west *before* its own fork, if it has never heard of the promotion. `TestKnownBugLostListOmitsAnUnrecordedPromotion`
now shows that case.

## Why no fix exists

Take a run in which west is promoted while east is cut off, loses all disks, and is refilled by east. Take another in which west is only cut
off, loses all disks, and is refilled. If no file that the first command wrote and no node that saw its history survives, every disk, file
and later message is equal in both. The list is complete only in the second. So it can be right in the first only by failing after every
replacement of a standby region's disks, whenever that was.
