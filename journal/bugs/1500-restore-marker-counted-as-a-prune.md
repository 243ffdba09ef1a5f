# 1500: After a restore, a missing earlier archive counted as deleted

**Found by** a model-run check of entry 1180. An event log was restored, its `archive_directory` changed, and the earlier directory
was renamed. `tail` printed only the events since the restore and exited with 0, and `status` was healthy.

**Cause.** The check for missing directories ignored every op up to the start marker. A restore writes such a marker too, although
the lineage serves the ops before it.

**Fix.** Only a marker after the restore of its history counts as a prune, in the present history or an earlier one.
`archive-ranges.json` keeps the lineage, since the missing directory may be the only proof of a restore by 2c04144.

**Cost.** One more field in that file.

**Tests.** `TestRestoredEventLogReportsAMissingEarlierArchive` fails without the fix. `TestStartMarkerOfARestoreIsNoPrune` has the
prunes. The original case passes on real processes.
