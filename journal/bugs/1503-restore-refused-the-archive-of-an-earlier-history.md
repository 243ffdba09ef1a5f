# 1503: `restore` refused the archive of an earlier history

**Found by** a model-run check of entry 1422. After a change of `archive_directory` and a trust or a restore, `restore` of an event log
refused `--archive` with the first directory, which had most events.

**Cause.** Each `--archive` needed a file of the backup's or the selected history.

**Fix.** For an event log, a history of the restored lineage or one of their predecessors suffices too.

**Cost.** The lineage is in the state, so an unrelated archive of an event log is refused only after the replay.

**Tests.** `TestRestoreAcceptsTheArchiveOfAnEarlierHistoryButNoUnrelatedOne` fails without the fix. Both original cases pass.
