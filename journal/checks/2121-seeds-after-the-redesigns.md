# 2121: Seeds after the redesigns of version 0.5

New ranges of each workload found the clock bug of [entry 2120](../bugs/2120-a-corrected-jump-is-no-lead.md) and one more. The scripted tests, which have one seed
each, were also run with other seeds.

| Find | Cause | Fix and test |
| --- | --- | --- |
| An event log that is restored to an op before a forced quorum reports all earlier ops as missing (archive seeds 241116 and 243107) | The feed compared the predecessor's files only with those files of the fork that start before the restored op, and there were none. | It then compares with the fork's oldest files. `TestRestoreToAnOpBeforeTheFilesOfAForkKeepsThoseOfItsPredecessor` |
| A full disk stops a majority for good (2 of 5 other seeds of `TestFullDiskStopsNoMajority`) | The replica named an op for its checkpoint, and then executed two more from memory. Only a stalled replica rolls back, and it was not stalled. | It names its last executed op again. `TestBlockedLogCheckpointsAfterFurtherCommits` |
| The same, at another seed | The full replica had missed the last commit, and no view could start. Its peers had agreed results for their whole logs, so they did not roll back. | A long view change counts as a stall. `TestIdlePeerRollsBackForABlockedLogDuringAViewChange` |

Three scripts fail with other seeds about as often in version 0.4, and are unchanged. Failures of 20 seeds, in 0.4 and now:

| Test | Failures | Observation |
| --- | --- | --- |
| `TestHalfReplicatedPrepareSurvivesWholeOrNotAtAll`, one case | 3 and 4 | The view changes before the script isolates a backup, and rightly drops an uncommitted op. |
| `TestReplicaCatchesUpWhenRepairIsSlowerThanTheLoad`, one case | 8 and 8 | At the deadline the log is complete, but 100 to 200 ops have yet to execute. |
| `TestLoneRequestIsPreparedAtOnce` | 8 and 8 | The first request is prepared up to 0.1 ms later. The cause was not traced. |

`TestOneSlowGatewayDoesNotSetTheP99/pause/2ms` failed for 1 of 29 seeds: its worst second had a p99 of 160 ms, with a limit of 128. That was not traced either.

**Open.** At commit efac5aab, counter seed 295095 and leases seed 10295079 never serve: all logs are empty, and each replica is in view 1 and asks for
`recover --trust-disk`. In the leases trace, the operator forces a quorum before the bootstrap has completed, and that replica is killed 14 ms later.
Whether a repeated command would start the cluster was not checked.
Both seeds pass since 4e06e50f, which forces no quorum with an empty log.
