# 8608: `archive remove` passed beside a silent replica that still wrote the store

**Found by** a model-run test of the stores.

**Effect.** During a move, one replica was paused before its restart. The removal succeeded, and that replica later recreated the deleted directory and filled it.

**Cause.** Only a replica that had left the store had to answer, because a store that is gone must be removable beside a dead machine.

**Fix.** Once a member has left one of the stores at that path for another, all their writers must answer. The first version missed the directories of an `archive_directory`.

A model-run test of the operator's tools passed it in two more ways. A prune deletes the entries that were left, so a cluster file that gives the silent member other stores now shows a move too.
A member that the command's cluster file lacked was not asked, so such a file is refused.

**Tests.** `TestArchiveRemoveRefusesBesideASilentReplicaThatHasNotMoved`, `TestArchiveRemoveRefusesBesideAnUnmovedReplicaAfterAPrune`, `TestArchiveRemoveRefusesAClusterFileThatLacksAMember`.

**Cost.** Such a member must return or be removed first.
