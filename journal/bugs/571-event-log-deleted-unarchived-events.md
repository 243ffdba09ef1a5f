# 571: An event log deleted unarchived events

Found by a model-run check of the documented caveats. With the settings of `init`, events beyond `retention_bytes` vanished,
`tail` exited with 0, and `status` was healthy.

**Cause.** The log recycled by size alone, as for an application whose state holds its data.

**Fix.** With `KeepsDataInLog` the log recycles only archived ops, unless `delete_unarchived_events` is set. At the limit of its
disk a replica sets a state flag. If no majority has space, the gateways refuse hellos and requests with "the log is full", and
still pass the probes of `status`. Dropping packs on the primary was rejected, because clients would see only timeouts. The feed
now thins its 32 retained checkpoints instead of retaining no more.

**Cost.** Disk use grows to four fifths of the disk, and appends then stop. Gateways of earlier releases ignore the flag; they can
fill the disk, which stops the cluster and deletes nothing.

**Test.** `TestLogWithoutAnArchiveKeepsEveryOpUpToTheDiskLimit`, `TestFullLogRefusesRequestsUntilItHasSpace`,
`TestFullLogsOfAMajorityStopRequestsUntilThereIsSpace` and `TestLogBeyondItsRetentionGetsRecentBases` fail without the fix. On
real processes, every acknowledged event is now readable.

Logs above 256 segments are now common. Each round of the maintenance dropped the index of an older segment, so its reader scanned the
file again. The 32 last loaded indexes stay (`TestMaintenanceKeepsTheIndexOfAnOldSegmentThatIsBeingRead`).
