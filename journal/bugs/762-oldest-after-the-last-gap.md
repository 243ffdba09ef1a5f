# 762: `oldest` started after the last gap

Found by a model-run test of the change feed. After a rolling restart under load each archive had a gap that the others
filled, and `tail` printed 458,752 of 720,897 events with status 0. Each replica reported only the op after its last
gap.

The status now has `earlier_ranges`, and the subscription starts at the beginning of their contiguous union. An archived
range includes its gaps, so a gap that no replica fills ends the read with `ErrOffsetNotRetained`. Cost: a reader must
then name an offset after the gap.

`TestOldestCrossesTheGapOfEachReplicaOrFails` failed before the fix. The original case prints all 720,897 events.
