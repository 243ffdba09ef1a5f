# 765: A consumer of 2d8a5a7 resumes in a second history (open)

Found by a model-run check (entry 191). After a second bootstrap under one cluster ID, that client skips the changes
before the op of its old offset. `TestKnownBugConsumerOfTheFirstReleaseResumesInASecondHistory` sends its request.

## Why it stays open

That client builds its offsets from the cluster ID and an op, and sends only the op. In one run it read the first history up
to op 100. In the other it read the second up to op 100, and resumes there. The second history gets the same request in both,
and must refuse one and serve the other.

Three attempts made the test pass, and were undone.

1. A newly bootstrapped history refused a stream after op 1 without `history_id`. On a cluster with a single bootstrap, `tail` of
   2d8a5a7 could then not resume, and reported its valid offset as lost. That parameter is optional in the released protocol, so the
   attempt broke ordinary use to guard against a second bootstrap.
2. The bootstrap wrote an empty checkpoint at an op taken from the wall clock, so that histories share no op, and began like a restore.
   With the other disks empty, no cluster served. Once a disk counted as verified after installing that checkpoint, clusters served,
   but erased disks gained a vote in the same way. `TestMajorityOfEmptyDisksNeedsConfirmation` found a lost majority healthy, and
   `TestClusterWithoutItsVolumesStartsNoSecondHistory` ended with conflicting committed logs.
3. For requests without `history_id`, the feed added a base from the history ID to every op, in the status, the blocks and `from`, and refused
   other ops. Histories then share no op for that client, without a change of the log. `tail` of 2d8a5a7 read a new cluster. But the documented
   `GET /v1/changes?from=1` got 410, and `tail` of 2c04144, whose first status request names no history, printed nothing within 25 s.

The two runs differ only if the histories share no op. The released protocol lets a program without `history_id` read a new history from op 1, so
any such numbering breaks it, including a checkpoint that each replica writes during the bootstrap. Nor does a record of the delivered ops help:
another consumer with the same credential may have read them.
