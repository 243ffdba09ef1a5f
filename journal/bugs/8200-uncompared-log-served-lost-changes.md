# 8200: A diverged replica that was too old to compare served its lost changes

**Found by** a model-run reading of [7501](7501-too-old-to-compare.md), and then reproduced on real processes.

**Symptom.** A majority had lost acknowledged holds, and the only disk with them returned after 69 view changes. It took a state transfer, and then
served those holds to consumers under the offsets of the present log: from its recording, and from a store that only it writes.

**Cause.** The transfer replaced the log and the checkpoint, but nothing that was derived from them. Archived files that overlap no op of the log count as its ops.

**Fix.** Before the checkpoint is committed, the feed removes its recording, its empty ranges and its retained checkpoints. With an archive, the reset voids the old
log, so that it is neither uploaded nor confirms a file. While the files `uncompared-OP-*` exist, the replica reads no archived object up to OP that the checksums
do not connect with its log. The refill then copies the right ops, and the uploader renames the others to `*.abandoned` at its next listing. Until that, `verify` calls the store corrupt.

An event log without an archive keeps its old segments and their checkpoints. They may be the only copy, and only a refill that connects them makes them readable.

| Option | Verdict |
| --- | --- |
| Remove only the recording | Built first. A replay from the replica's own store still served the lost holds. |
| Rename the replica's archived files at the transfer | Not built. Nearly every such replica has not diverged, and a store may be shared. |

The log also truncated its last short segment while the kept files shared it, so that they opened as damaged. It now leaves a shared file (`TestInterruptedCatchUpKeepsItsFilesAndRejoins`).

**Tests.** `TestDivergedReplicaThatIsTooOldToCompareServesNoLostChange`, `TestDivergedReplicaThatIsTooOldToCompareReplacesItsArchivedOps`.

**Cost.** Such a replica serves no change from before the transfer, except from a connected archive.
