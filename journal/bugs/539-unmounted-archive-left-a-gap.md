# 539: An unmounted archive or a corrupt record left an unreported gap

**Found by** a model-run test of the backup tools. `status` stayed healthy, and `restore` failed at the gap.

**Cause.** The archiver wrote below the empty mount point, and later skipped the recycled ops. It also skips a corrupt
record. A gap in one archive is normal, so no replica could judge it.

**Fix.** A volume that is unmounted while the replica runs is an archive error. Each replica reports its ranges, and
`status` names the ops that all of them lack. A corrupt record is repaired from a peer (entry 585), and a later pass
archives it, also after a restart. The gap stays only if no peer supplies the op before its segment is recycled.

**Cost.** The mount check needs Linux 5.8. An archive with a gap is listed every 10 s. A segment with a skipped record
is recycled up to 10 s later. Deleted archive files return if their gap lies within two retained segments.

**Test.** `TestUnmountedArchiveIsAnError`, `TestRangesShowTheOpsOfAVanishedDirectory`,
`TestOnlyAGapInAllArchivesIsAProblem` failed in a build with the backup and archive fixes disabled. Both cases pass on
real processes. `TestCorruptRecordLeavesNoGapInTheArchive` showed the gap on real processes before the repair existed.
`TestArchiveReceivesARepairedRecord` covers restarts and a log over its retention.
