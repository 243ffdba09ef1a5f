# 2050: Every result waits for a majority

**Problem.** Ticketing answered without a majority's digest once the backups were 100 ms late (793). Overload alone caused that: in one
run 90% of the prepares were answered unchecked, and nothing said so. Its feed never waited. The primary bounded only its own
execution backlog, so the backups could fall behind without limit.

| Option | Outcome |
| --- | --- |
| Exclude memory faults, and drop the wait | Saves the second round trip, but withdraws a promise. |
| A longer timeout | Moves the load at which the check ends. |
| Always wait, and bound the log's lead over the majority | Chosen. With one of three down and another stalled, requests wait, and `status` says for whom. |

`TestFailoverSkipsABackupWhoseExecutionLagsByFewBytes` required an answer in that last case, which one replica had computed. It now
has five replicas with the same faults and 200 ms, and a test with three requires the wait and the resumption.

## Three gaps that the timeout had hidden

Reading the digest's inputs showed that deleting the timeout was not enough.

| Gap | Fix | Test |
| --- | --- | --- |
| An op that left the digest unchanged needed no report. So a replica that wrongly refused a request, or missed an expiry, published that at once. | Each op needs a majority's report. | `TestUnchangedDigestNeedsAMajority` |
| The digest lacked statuses, session IDs and the stored results of repeated requests. | Rules version 4 adds them. | `TestDigestCoversTheStatusOfARefusal`, `TestDigestCoversTheStoredResultsOfARepeatedRequest` |
| It lacked ticketing's change records, whose customer and user data appear in no result. | Every replica records and hashes them, also without a consumer. | `TestDigestCoversTheChangesOfAReplicaWithoutAConsumer` |

A replay for the feed omits the reply cache and must reach the same digest, so a cached reply cannot be hashed when it is read.
Its entry has a 16-bit checksum in the unused half of its size field, and only a mismatch changes the digest.

**Cost.** `BenchmarkOnSale` with 60,000 sessions and the digest, rules 3 against 4, alternating on a busy machine: 158 and 175, 220 and
206, 184 and 202 ns per event in the apply stage. So about 17 ns, or 10%, with noise of the same size.

**Limit.** An unlogged read and a replay run on one replica. Comparing them needs a second execution of each.
