# 1481: Later pages of lost snapshots blocked a node's other reads

**Found by** a model-run test of entry [1251](1251-list-fails-during-steady-transfers.md), on real processes.

**Symptom.** After a rolling restart with 30 lists in progress, a layout got 504, and other lists waited 9.6 s.

**Cause.** A node repeats a refused read for 1 s, and held one of its 2 slots for slow reads meanwhile. An unknown cursor and a full
snapshot table are refusals too.

**Fix.** A read releases its slot between two rounds. A later page has `StateQuery.IsStateless`, so it takes one round. It also has
separate slots, because it waits 3 s for a paused replica.

**Cost.** A node runs up to 6 state reads at a time instead of 4.

**Tests.** `TestRefusedReadReleasesItsSlotBetweenRounds` and `TestStatelessReadAsksEachReplicaOnceWithoutASlowReadSlot`.
