# 8608: `archive remove` passed beside a silent replica that still wrote the store

**Found by** a model-run test of the stores.

**Effect.** During a move, one replica was paused before its restart. The removal succeeded, and that replica later recreated the deleted directory and filled it.

**Cause.** Only a replica that had left the store had to answer, because a store that is gone must be removable beside a dead machine.

**Fix.** Once a member has left one of the stores at that path for another, all their writers must answer. The first version missed the directories of an `archive_directory`.

**Test.** `TestArchiveRemoveRefusesBesideASilentReplicaThatHasNotMoved`.

**Cost.** Such a member must return or be removed first.
