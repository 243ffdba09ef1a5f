# 6321: N-refill-2: `archive remove` succeeded for a store in use

**Found by:** A model-run test of the refill.

**Symptom.** A replica had not restarted during a move. The command printed "Kept" and exited with 0, and the runbook's next step deleted the only copy.

**Cause.** A store that a replica writes counts as a remaining copy, and keeping it was no failure.

**Fix.** The command refuses, and removes nothing, if it would keep a store. The exception is a path with a store on each machine, of which it removes only
lost ones (6304): those have other IDs than the kept ones, and no member has left them.

**Tests:** `TestArchiveRemoveRefusesAStoreThatAReplicaStillWrites`. `TestEventLogMovesBetweenDirectoriesAndS3` requires "Removed the archive" for each URL again,
as in 0.5. It now first requires the refusal and moves off that store, since 0.5 removed the only copy there.

**Cost.** A second `archive remove` of a replaced store exits with 1.
