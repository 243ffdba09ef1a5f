# 1180: A missing earlier archive directory counted as deleted

**Found by** a model-run check of entry 1141. With the earlier directory renamed, `tail` printed 208,810 of 600,010 events and
exited with 0, and `status` was healthy. After its return `tail` printed all.

**Cause.** The feed treated a missing or forbidden directory as one without files. A replaced disk knew no earlier directory.

**Fix.** The data directory records the listed ranges of ops. If an earlier directory is missing, empty or forbidden, and no other
directory or prune covers those ranges, the streams that need them fail and `status` reports it. Failing for every missing
directory would also fail after its files were moved. The current archive holds a copy of the list of earlier directories,
which a replaced disk imports. Each line has a checksum: without one, the simulator's misdirected write invented a missing
directory (`TestCorruptListOfArchivesIsRecoveredFromItsCopy`).

**Cost.** Two small files. After deleting an earlier directory with its ops, the operator removes its line from
`archive-directories`.

**Not covered.** A replica whose directory was changed under 2c04144 knows no earlier one. Entry 1504 has the loss of both the disk
and the current archive. `TestKnownBugFeedOmitsAnArchiveThatOnlyAnEarlierReleaseUsed` shows the former, and entry 1504 has the fix that
is left to try.

**Tests.** `TestMissingEarlierArchiveFailsTheStreamUntilItReturns` and `TestReplacedDiskLearnsTheEarlierArchiveFromTheCurrentOne`
failed before. `TestEarlierArchiveMayBeDeletedAfterItsFilesAreMoved` shows that a move is no error.
