# 1600: The archive paths of a peer were imported in reverse order

**Found by** a model-run check of entry 1504. After a move of the archive and a prune, each replica got an empty disk and a third archive.
`tail` printed pruned events, and failed at the gap after them.

**Cause.** `importPeerPaths` prepended one path at a time. A start marker applies only to the directories before its own.

**Fix.** It iterates backward. That has no cost.

The lists of two peers could still give a wrong order. So the start marker of any earlier directory now applies to all of them, and the
order has no effect on the events.

**Tests.** `TestPathsOfAPeerAreImportedInItsOrder` and `TestPruneAppliesToEachEarlierDirectoryInAnyOrder` fail without the fixes.
