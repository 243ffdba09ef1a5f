# 765: A consumer of 2d8a5a7 resumes in a second history (open)

Found by a model-run check (entry 191). After a second bootstrap under one cluster ID, that client skips the changes
before the op of its old offset. `TestKnownBugConsumerOfTheFirstReleaseResumesInASecondHistory` sends its request.

## Why it stays open

That client builds its offsets from the cluster ID and an op, and sends only the op. In one run it read the first history up
to op 100. In the other it read the second up to op 100, and resumes there. The second history gets the same request in both,
and must refuse one and serve the other.

Two attempts made the test pass, and were undone.

1. A newly bootstrapped history refused a stream after op 1 without `history_id`. On a cluster with a single bootstrap, `tail` of
   2d8a5a7 could then not resume, and reported its valid offset as lost. That parameter is optional in the released protocol, so the
   attempt broke ordinary use to guard against a second bootstrap.
2. The bootstrap wrote an empty checkpoint at an op taken from the wall clock, so that histories share no op, and began like a restore.
   With the other disks empty, no cluster served. Once a disk counted as verified after installing that checkpoint, clusters served,
   but erased disks gained a vote in the same way. `TestMajorityOfEmptyDisksNeedsConfirmation` found a lost majority healthy, and
   `TestClusterWithoutItsVolumesStartsNoSecondHistory` ended with conflicting committed logs.

A variant of the second is left to try: each replica would write that checkpoint only during the bootstrap itself. That needs a new
exchange between the replicas, changes the offsets of every new cluster, and depends on the wall clock.
