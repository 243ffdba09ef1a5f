# 574: A drop in free space deleted most of the log

Found by a model-run test of consensus and storage. A file that took the free space for 3 s removed three quarters of the log
instead of a fifth.

**Cause.** Each round of the maintenance measured the disk while retired files counted neither as log nor as free space.

**Fix.** The disk is measured only after the retired files are erased, and 0.5 s after the last deletion, because a file system
may free blocks in the background.

**Cost.** The limit reacts up to a second later after a deletion.

**Test.** `TestDropOfFreeSpaceRecyclesOnlyTheExcess` fails without the fix. On real processes no event is deleted by default, and
22% with `delete_unarchived_events`.
