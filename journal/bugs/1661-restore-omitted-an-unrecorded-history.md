# 1661: A restore omitted the events before a restore by 2c04144

**Found by** a model-run test of the operator's tools.

**Symptom.** 2c04144 restored an event log. After an upgrade and a second restore into a new `archive_directory`, 100 of 111 events were only in
the old archive. `restore` exited with 0. `tail` omitted them, and in later commits failed.

**Cause.** The restore copied only the histories that the state records, and 2c04144 records none.

**Fix.** `extendLineage` adds the older histories that the archive's checksums prove, as the feed does. An `--archive` with only such a history is
accepted too. The restored state is unchanged. No attempt failed. **Cost:** the copy of those files.

**Test.** `TestArchiveCopyIncludesAHistoryThatTheStateDoesNotRecord`.
