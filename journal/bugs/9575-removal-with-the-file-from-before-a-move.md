# 9575: `archive remove` passes with the cluster file from before a move (open, rest of 8608)

**Found by** a model-run test of the fixes of the archive.

**Effect.** Two replicas had moved, their store was pruned, and the third was paused. The command removed the old store, and that replica created it again. No op was lost.

**Cause.** After a prune the command's cluster file is the only evidence of a move.

**Untried fix.** Take it from the catalog: the answering members have current stores, and none at the removed path or beside it. That must not refuse the store of a lost machine whose peers have other paths.

**Test.** `TestKnownBugArchiveRemovePassesWithTheClusterFileFromBeforeAMove`.
