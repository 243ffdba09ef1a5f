# 2041: Restores and prunes in the catalog

**A restore** runs once per machine, so its edits of the catalog must not depend on what one machine sees.

| Record of `--allow-missing-events` | Result |
| --- | --- |
| The exact missing ranges | With an archive per machine, each replica gets another state hash. |
| Nothing; the operator runs `archive accept-loss` | Exact, but the documented `--no-archive` would give a cluster that reports a loss. |
| A gap over all earlier ops | Chosen. Readers still get the ops that exist. |

Only some machines may need that flag, which would give equal heads with different states. So the restore's op has
`PrepareSystemOp` set if it records the gap. Its checksum then differs: the replicas refuse each other at their first start, and a replay
reads the choice from the parent checksum of the next op.

**A prune** commits its first op before it deletes. A copy of an archive has the original's store IDs, and pruning it must not shorten the
cluster's feed. So the command compares the path too, and otherwise asks for `--offline`. It used to enter every subdirectory, and
deleted files in a writable snapshot; it now enters only `replica-N`.
