# 1047: `prune-archive` freed nothing on a full volume without an archived checkpoint

**Found by** a model-run test of the operator's tools. It was a regression of entry 544.

**Cause.** The prune copied the backup's checkpoint before it deleted a file.

**Fix.** Without an earlier base it deletes first, since the verified backup holds the checkpoint. If the copy still fails,
the error says so, and a repetition completes it.

**Cost.** Until then the archive cannot serve the changes after the backup. A restore is not affected.

**Test.** `TestPruneOfAFullVolumeWithoutABaseFreesSpace` failed before. The original case passes.
