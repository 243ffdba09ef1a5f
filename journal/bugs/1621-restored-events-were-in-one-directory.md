# 1621: A restored event log had its earlier events in the directory of one replica

**Found by** a model-run test of the operator's tools, 3 of 3 times. After a restore into a new `archive_directory`, the runbook
"Diverged replica" for replica 0 removed every earlier event. Reads omitted them and exited with 0.

**Cause.** `copyEarlierHistories` wrote only to the first restored replica's directory, and skipped each file that any replica had.

**Fix.** Each restored replica gets the files in its own directory. A peer's file is skipped only if that directory has its ops,
or is unreadable: a failed volume must not prevent the restore.

**Cost.** One name per replica for each file, and one copy per replica where no hard link is possible.

**Tests.** `TestRestoredEventsSurviveTheLossOfOneReplicaWithItsArchive` fails without the fix.
`TestArchiveCopyTakesOnlyTheMissingOpsFromAPeerDirectory` has an unchanged `archive_directory`.
