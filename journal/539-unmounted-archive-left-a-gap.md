# 539: An unmounted archive or a corrupt record left an unreported gap

**Found by** a model-run test of the backup tools. `status` stayed healthy, and `restore` failed at the gap.

**Cause.** The archiver wrote below the empty mount point, and later skipped the recycled ops. It also skips a corrupt
record. A gap in one archive is normal, so no replica could judge it.

**Fix.** A volume that is unmounted while the replica runs is an archive error. Each replica reports its ranges, and
`status` names the ops that all of them lack. A corrupt record is still not fetched from a peer:
`TestKnownBugCorruptRecordLeavesAGapInTheArchive`.

**Cost.** The mount check needs Linux 5.8. An archive with a gap is listed every 10 s.

**Test.** `TestUnmountedArchiveIsAnError`, `TestRangesShowTheOpsOfAVanishedDirectory`,
`TestOnlyAGapInAllArchivesIsAProblem` failed in a build with the backup and archive fixes disabled. Both cases pass on
real processes.
