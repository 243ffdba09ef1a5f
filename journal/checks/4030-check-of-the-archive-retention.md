# 4030: Check of the retention, the restore from a store and the refill

A check of entries 3100 and 3101 by a tester who did not write them. No acknowledged sale or event was lost, and no read skipped one.

| Promise | Check |
| --- | --- |
| An op stays for the retention, and each store suffices for a restore. | 12 runs of 2 minutes on real processes, with a retention of 4 s and two stores, one of them in S3 in half of the runs. 83 faults, among them 9 forced quorums and 13 outages of one store beyond the retention. 68 restores without a backup, 44 of them after the loss of one store. 600 further seeds of `TestArchiveRetentionSeeds`. |
| A pruned offset, an expired backup and a wrong end are refused. | By hand, in both applications |
| Lost log files return from a store. | Two files lost on every disk, under load, with a directory and with S3 |
| A raised limit survives a prune and a restore. | By hand |

## Found

| Bug | Fix |
| --- | --- |
| Replicas that had lost adjacent log files waited for each other: one asked for the last op of its own previous file, which the other had lost. | The refill first tries its own copy of those ops. The chain of checksums proves or refutes it. |
| After `correct-time` had set the calendar back by a year, nothing would be pruned for a year. | The age is logged time only. No step of a wall clock changes that, so the calendar protected nothing. |
| A restore without a backup accepted the old cluster's ID. | It compares the ID in an archived checkpoint. A history without a checkpoint names none. |
| An event log that is restored to an op before a prune reported the pruned ops as lost. | `restore` prints the command that repeats the prune. It cannot put that into the state, which must not depend on the stores that a machine sees. |
| A consumer whose next op was only in the archive showed 0% of the retention, or an outdated lag. | The time of that op is read from the archive. |

A `tail --archive` that a prune overtakes fails with "the archive lacks op N", which does not name the prune.

## The changed tests

- **A corrupt record with one replica down** is a known issue again. The wait itself is required, since only one replica can compute the state. But
  `trust-state` ends it only for ticketing without uncommitted ops, and entry 579 names a design for the other cases.
- **The order of the store faults** changed with the new fault. The earlier order still passes. The prune by age now also replaces the primary's disk.
- **The lost files** no longer check the status text of a single copy, which the refill makes transient. A unit test has it.
- **The linked copy** ignores trailing zeros. The archives of every release verify with that padding.
- **The restored feed** and **the first release's checkpoint** compare at least what they did.

The simulator injects no fault into a restored cluster. Only the tests on real processes do.
