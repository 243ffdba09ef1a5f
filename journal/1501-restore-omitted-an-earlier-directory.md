# 1501: `restore` omitted the events of an earlier archive directory

**Found by** a model-run test of the backup tools. After a change of `archive_directory`, `verify` and `restore` with only the current
directory exited with 0, and the restored log had about 23,000 of 151,000 events.

**Cause.** Both checked only the end of the archive, and ignored its files `earlier-directories`.

**Fix.** If the given files lack an op of the lineage that no prune has deleted, `restore` also copies from the directories that those
files name. It fails if ops are still missing and one of them is unavailable. `verify` reports each that is not among its paths, since
it has not checked that one. Ticketing needs no op before its backup, and is unchanged.

**Cost.** The restore also links or copies those files. To give up a lost directory, the operator deletes `earlier-directories`.

**Not covered.** A directory that was changed under 2c04144 is named nowhere
(`TestKnownBugRestoreOmitsAnArchiveThatOnlyAnEarlierReleaseUsed`). `tail --archive` reads only the given directories
(`TestKnownBugArchivedChangesOmitAnEarlierDirectory`). On real processes it exited with 0 after 22,469 of 151,000 events if the disks were
replaced at the change, and with 2 after a rolling restart, since that archive had ops before its first checkpoint.

**Left to try.** Call `addEarlierDirectories` for `tail --archive`. Let `restore` ask for a confirmation whenever `lacksUnprunedOps` holds.

**Tests.** `TestRestoreNeedsTheEventsOfAnEarlierArchive` fails without the fix. `TestOnlyAPruneMakesTheOldestOpsUnnecessary` has the
prunes. The original case passes on real processes.
