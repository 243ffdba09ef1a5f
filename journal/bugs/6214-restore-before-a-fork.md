# 6214: A restore to an op before a fork forgot the parent (F2)

**Found by** a model-run test of the sink. `lost_changes` named all 108 rows instead of 6, and `--accept-history` moved them away. An event log refused that restore, at times with either `--history`.

**Cause.** The restore recorded only the selected history, because the state at its op precedes the record of the fork.

**Fix.** It also records each later fork of that history's logged catalog, up to the restored op. The event log keeps its offsets, and needs no refusal.

**Rejected.** Recording the parent alone: a consumer with an offset of the fork would no longer be told that the cluster descends from it. The sink keeps its own inference, for the restores of 0.5.

**Test.** `TestArchiveKeepsTheOffsetsOfForksWithoutTheFilesOfTheirParents`. **Cost.** Such a restore has another state hash than 0.5 gave it.
