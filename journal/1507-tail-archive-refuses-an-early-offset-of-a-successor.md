# 1507: `tail --archive` refuses an early offset of a successor history

**Found by** a model-run check of entry 1422. After a trust, the feed serves the predecessor's events under the successor's offsets.
`tail --archive --after` such an offset exits with 2, as not retained.

**Cause.** Only the replica's feed adds the files of predecessors; the offline reader does not.

**Open.** No fix was attempted. `TestKnownBugArchivedChangesOfASuccessorOmitItsPredecessor` shows it.

**Left to try.** Let `ReadChanges` add the files and checkpoints of `findHistoryWithPredecessors`, up to the last op whose checksum the
successor confirms.
