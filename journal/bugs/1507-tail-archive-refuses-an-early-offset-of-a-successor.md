# 1507: `tail --archive` refuses an early offset of a successor history

**Found by** a model-run check of entry 1422. After a trust, the feed serves the predecessor's events under the successor's offsets.
`tail --archive --after` such an offset exits with 2, as not retained.

**Cause.** Only the replica's feed adds the files of predecessors; the offline reader does not.

**Fix.** If the history has no checkpoint before the offset, `ReadChanges` adds the files and checkpoints of its predecessors. It takes
only their ops before the successor's first, and only if that op has the last of them as its parent.

**Cost.** None for an offset that was served before.

**Test.** `TestArchivedChangesOfASuccessorIncludeItsPredecessor` fails without the fix. It also has a predecessor of another branch.
