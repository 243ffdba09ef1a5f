# 1501: `restore` omitted the events of an earlier archive directory

**Found by** a model-run test of the backup tools. After a change of `archive_directory`, `verify` and `restore` with only the current
directory exited with 0, and the restored log had about 23,000 of 151,000 events.

**Cause.** Both checked only the end of the archive, and ignored its files `earlier-directories`.

**Fix.** If the given files lack an op of the lineage that no prune has deleted, `restore` also copies from the directories that those
files name. It fails if ops are still missing and one of them is unavailable. `verify` reports each that is not among its paths, since
it has not checked that one. Ticketing needs no op before its backup, and is unchanged.

A missing first op fails the restore too, unless `--allow-missing-events` gives it up, and `tail --archive` without an offset then
exits with 2 (entry 1620).

**Cost.** The restore also links or copies those files. `verify` reports only the directories that the archive names.

**Tests.** `TestRestoreNeedsTheEventsOfAnEarlierArchive`, `TestRestoreDoesNotOmitAnArchiveThatOnlyAnEarlierReleaseUsed` and
`TestArchivedChangesDoNotOmitAnEarlierDirectory` fail without the fix. `TestOnlyAPruneMakesTheOldestOpsUnnecessary` has the prunes.
