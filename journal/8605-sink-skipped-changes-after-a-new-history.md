# 8605: The sink skipped changes after it had accepted a history (partly open)

**Found by** a model-run test of the sink.

**Effect.** After `--accept-history` of another cluster, `changes` had none of the 17 changes that this cluster served. A sink that was behind at a restore
skipped two of four sales, although the archive had them and its message had named no loss. Both recorded the gap, and `tickets` was right.

**Cause.** Every unrelated history needed a snapshot, which is always at the present op. A restored ticketing cluster serves no op before its restore.

**Fix.** If no row is kept, the sink starts at op 1 like a new one. Before a gap at a restore, its message names the ops and the `tail --archive` that prints them.

**Open.** The sink cannot read an archive, and a snapshot also replaces the changes between the restore and the sink's start. Neither was attempted: the sink would need the replay of the
commands and the cluster's limits (`TestKnownBugSinkBehindARestoreSkipsArchivedChanges`).

**Tests.** `TestSinkCopiesEveryChangeOfAnAcceptedOtherCluster`, `TestSinkNamesTheRowsThatARestoreLacks`.

**Cost.** None.
