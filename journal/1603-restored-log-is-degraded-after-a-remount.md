# 1603: A restored event log is degraded after a remount of its pruned earlier archive

**Found by** a model-run test of restores, twice, without a control. An archive was pruned, replaced, and mounted at another path.
`restore` with both archives exited with 0. Replicas 1 and 2 then reported the earlier path as missing, and `tail` exited with 1 after 0 events.

**Likely cause**, by reading. The restore copies the start marker only to `replica-0`, and `findPrunedOp` sees only the replica's own markers.

**Open.** No fix was attempted, and no test shows it.
