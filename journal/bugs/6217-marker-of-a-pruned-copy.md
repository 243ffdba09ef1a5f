# 6217: The marker of a pruned copy marked a complete store (N-operator-6)

**Found by** a model-run test of the operator's tools. After the import of a copy that was pruned with `--offline`, `restore` advised giving up 647,000 intact events, and the feed ignored a parent's files.

**Cause.** The import copied the highest start marker of any source, and the readers took it for a prune of the cluster.

**Fix.** The import omits a marker if a store has the ops before it. The feed honors one only if the catalog has its prune. `restore` advises a new first op only if a required op is absent.

**Test.** `TestPrunedCopyMarksNoCompleteStoreAsPruned`, `TestMarkerOfAPrunedCopyHidesNoOpOfAPredecessor`. **Cost.** None.
