# 6701: The tests that version 0.5 had relaxed

A model-run audit listed them.

| Case | Now |
| --- | --- |
| B2: after 15 s of any wait, the simulated operator erased a disk that was too old to compare | Removed. A seed that meets this outage fails, and the outage has `TestKnownBugIntactMajorityWaitsForTheRecoveryOfAThirdVoter`. |
| B3: the simulator stopped an old process that a new epoch made verify again | It runs on. Its claim rightly supersedes the replacement, so only that replica is excused for losing its watermark. An old process that hears of a later generation is still stopped, as in 0.4. |
| B5: the promise check accepted either result of `verify` for a backup that ends after a fork | The backup must be valid if the fork is lossless. It must be refused if the replaced history serves a change up to its end that the feed lacks, whatever `tail --lost` lists. Either result remains only for a lossy fork without such a change. |
| B7: the conformance suite gave the Python and Java clients a silence timeout of 12 s | They have the default, 0.5 s. Ten runs passed at a load average of up to 240. One later run failed at 260. If the cluster pauses for 0.5 s during a write, the client repeats it, and rightly reports `repeated`, `already_applied` or an unknown outcome. Only a key on every write would hide that, which entry 3151 rejected. So after one of those three answers to a write that took that long, the case must pass on a new show with 12 s. Every other answer fails at once. |
| B8: the test read the address space from the manual | The size is a constant again, 218 GiB, and the manual must state it. The 169 GiB of 0.2 are not restored: `TestKnownBugReplicaNeedsMoreThan64GiBOfAddressSpace` has that bug. |
| B10: an unsynced promotion counted as a pending change until the next epoch | It counts only while the process that accepted it runs. |
| B12: the benchmark accepted gaps with HTTP clients, `state_full` and `work_limit_exceeded` | Unchanged. The archive's lookups must already cover every gap, or check 2 is `not_tested`, which `requireEveryCheck` fails. Those two statuses lower `acknowledged_fraction`, which the tests and every workload but `overload` bound. |
| B13: the short tour with member changes ran alone, at 200 requests/s | It runs in parallel, at 1,000 again. |
| B14: 10 of 3,000 clock seeds, and 32 of 60 archive seeds | `.ci/run` has the 3,000, and `go test` the first 50. The 60 are restored. |
| The oracle of `FuzzClientFrame` required that an empty zone, or a zone in a gateways frame, be encoded again | It removes exactly those from the expected bytes. Both inputs are in its corpus. |

## Tests that failed now and then

- **I5, `TestRestoredClusterSeeds`:** the oracle was wrong about a second ID for a restored history ([9200](../bugs/9200-second-id-of-a-restored-history.md)).
- **I8, timeouts at load averages of 80 to 600:** `TestStatusReportsAStoppedConsumer` needs 31 s of CPU time and `packlognode` 104 s, against timeouts of 30
  and 60 s per step. At a load of 600, a thread on 32 cores runs for 5% of the time. That explains the timeouts, but does not exclude a
  hang. Both pass at a load of 40. No limit was changed, and [9201](../bugs/9201-five-replicas-without-cpu-time.md) traces `TestFiveReplicasWithTLS`.

## Older reproducers whose setup no longer reaches their case

| Case | Test |
| --- | --- |
| One failed checkpoint hides the retained log | `TestFullDiskReleasesTheOldestRetainedCheckpointLast` |
| Bursts postpone the comparison of state hashes | `TestBurstsDoNotPostponeTheComparison` |
| A restored log loses its first events without an archived checkpoint | `TestRestoredHistoryNeedsNoArchivedCheckpoint` |
| A disk that was restored to another op joins a fork, and archives its checkpoint there | `TestLateRestoredDiskJoinsOnlyAForkOfItsOwnHead` |
| A new cluster runs old rules after an interrupted bootstrap | `TestHistoryBeginsWithTheRulesThatAllReplicasHadAtTheBootstrap` |
