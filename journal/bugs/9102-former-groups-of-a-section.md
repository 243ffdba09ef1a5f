# 9102: A hold in another group was repeated after many changes of its section's group

**Found by** seed 7610948 of the simulator's application `ticketing`.

**Symptom.** A section had left 12 groups. A hold in a group that it had never been in got `repeated`, where the manual and the model give `reservation_conflict`.

**Cause.** The Bloom filter of [6409](6409-repeated-search-in-a-group.md) has 64 bits, and each group sets up to 8. A false positive was taken for a fact.

**Fix.** A section lists the last 3 groups that it has left, and whether it has dropped one. A retry that the list cannot decide gets `operation_id_required`, like one from before the upgrade. The model has the same bound.

**Test.** `TestSectionThatHasLeftManyGroupsRepeatsNoHoldInAnotherGroup`.

**Cost.** Array 272 has 32 bytes per section instead of 8. A true retry needs a lookup if its section has left 4 groups since the hold.

**Still open.** See `TestKnownBugRetryIsRefusedOnceItsSectionHasLeftFourGroups`.
