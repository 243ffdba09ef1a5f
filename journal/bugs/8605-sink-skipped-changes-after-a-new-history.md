# 8605: The sink skipped changes after it had accepted a history (partly open)

**Found by** a model-run test of the sink.

**Effect.** After `--accept-history` of another cluster, `changes` had none of the 17 changes that this cluster served. A sink that was behind at a restore
skipped two of four sales, although the archive had them and its message had named no loss. Both recorded the gap, and `tickets` was right.

**Cause.** Every unrelated history needed a snapshot, which is always at the present op. A restored ticketing cluster serves no op before its restore.

**Fix.** If no row is kept, the sink starts at op 1 like a new one. Before a gap at a restore, its message names the ops and the `tail --archive` that prints them.

The snapshot also replaced the changes between the restore and the sink's start; [9100](9100-snapshot-at-the-restore.md) fixes that.

**Open.** The changes before the restore remain a gap (`TestKnownBugSinkBehindARestoreSkipsArchivedChanges`).

**Attempt (not kept).** Ticketing called `UseCatalogLineage` in `replay.State`, so that a restored cluster continues the earlier feed as an event log does. On real processes the sink then copied every
change, if the restored cluster had the same store or one of its own. Without a store, as in the test, the gap remained. The costs are worse than a gap that the sink announces:

- Every consumer's earlier offset becomes valid, although the guarantees say that a restored ticketing cluster refuses it. The op of the restore has no changes, so `tail` showed the sales as open while the restore had paused them.
- The backups and archives of all releases restored to other states than their samples have.

Not attempted: serving those ops only to the sink, and an option with which the sink replays an archive itself.

**Tests.** `TestSinkCopiesEveryChangeOfAnAcceptedOtherCluster`, `TestSinkNamesTheRowsThatARestoreLacks`.

**Cost.** None.
