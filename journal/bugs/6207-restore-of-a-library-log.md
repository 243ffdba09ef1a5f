# 6207: A restore dropped the events of a library application (L1)

**Found by** a model-run test of the library. With `KeepsDataInLog`, a read from `oldest` returned 1 of 101 events after a restore, and nothing reported it.

**Cause.** Only a state machine with the internal `LineageRecorder` continued its changes. For any other the restore logged a prune of all earlier ops.

**Fix.** With `KeepsDataInLog` the executor takes the lineage from the catalog, so the restore checks and copies the events, and the feed serves them with their offsets.
The op of such a restore has at least rules version 5. Its checksum so tells a replay whether the restore had pruned, and 0.5 refuses the restored directory.

**Tests.** `TestEventsOfALogThatKeepsItsDataSurviveRestores`, `TestReplayKeepsTheEarlierOpsOnlyIfTheRestoreHasKeptThem`. **Cost.** Such a restore reads the whole archive, as that of the event log does.
