# 767: A stalled replica or a crash lost a valid offset

Found by model-run reviews (entries 146, 149 and 262). A subscription never read from a stalled replica, even if no
other had the change. And a crash could erase the range without changes that a replay had just found.

A stalled replica is now the last candidate while it has the next op, and its stream may be silent for `Timeout`. The
ranges are stored when a replay has caught up, which costs one small synced write.

`TestStalledReplicaDeliversTheChangesThatOnlyItHas` and `TestRangeSurvivesAPowerLossJustAfterAReplay` failed before the
fixes. Neither case was run on real processes.
