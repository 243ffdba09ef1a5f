# 1603: A restored event log is degraded after a remount of its pruned earlier archive

**Found by** a model-run test of restores, twice, without a control. An archive was pruned, replaced, and mounted at another path.
`restore` with both archives exited with 0. Replicas 1 and 2 then reported the earlier path as missing, and `tail` exited with 1 after 0 events.

**Cause.** The restore copies the start marker only to `replica-0`, and `findPrunedOp` saw only the replica's own markers.

**Fix.** It takes the markers of every listed directory, and those of a history's predecessors.

**Cost.** Each listing reads the names in each directory once more.

**Test.** `TestPruneInTheDirectoryOfAPeerMakesAnEarlierArchiveUnnecessary` fails without the fix.
