# 3020: Catching up in execution

**Problem.** `failover` met 3 or 4 of its 12 criteria, with stalls of 0.9 to 2.2 s, also at d0ef514a; version 0.4 had met 8. `tour_faults --gateways 6`
met 1 of 6, with a stall of 6.2 s, 92% acknowledged and no violation. Every result now waits for a majority's execution
([2050](2050-results-of-a-majority.md)), so a fault stalls all requests until the replica that returned last has executed its log.

Samples of each replica's head and executed op showed where the time goes. The first guesses, the start and the repair, were wrong:

| After the restart at 7 s | Duration |
| --- | --- |
| Scanning the log and loading the checkpoint | 0.5 s |
| Repairing 3 s of log | 1 to 2 s, beside the execution |
| Executing the 7.4 s since its checkpoint | It gained 0.5 to 0.6 s per second, and was 3.6 s behind at the next fault |

**Roofline.** If the load takes the fraction u of the apply thread, a lag of L ends after L × u / (1 − u). The profile had 1.0 to 1.25 µs per request in
that thread, so u was 0.4 to 0.5. L is the checkpoint's age plus the outage, 7 to 10 s. So even a perfect replay needs 5 to 10 s, and a slightly slower
backup never arrives.

| Option | Outcome |
| --- | --- |
| Read the log ahead | Kept. The next read began only when the last one was used up, and the apply thread idled for about a fifth of the time. |
| More frequent checkpoints | Not built. They shorten L only by the checkpoint's age, and raise the p99 of all other seconds. |
| Slow the primary while a backup lags | Not built. One slow replica would then slow the cluster. |
| Fetch a peer's checkpoint, and keep the log | Kept. L becomes the age of that checkpoint, whatever u and the outage are. |

Reading ahead by itself, in three alternating runs of `failover` on 32 cores:

| | Before | After |
| --- | --- | --- |
| Lag at the second fault, s | 8.9, 3.6, 3.6 | 1.7, 1.2, 2.6 |
| Its stall, ms | 2,998, 2,023, 1,889 | 883, 557, 1,411 |
| CPU-seconds that the host took | 110, 4, 30 | 5, 1, 43 |

## Skipping a replay

The checkpoint has a majority's hash, and the backup checks that its own durable log has the checkpoint's head. So it discards nothing, and its votes
do not change. The decision compares times, because a byte of a tour takes far longer than a byte of named seats. Execution continues, and the transfer
is abandoned once the rest of the replay is shorter than the load. The skipped ops are missing from that replica's recorded changes, as after any transfer.

The first version never finished a transfer: execution passed the checkpoint first. The source read each chunk by itself, and 3,000 chunks took over 3 s
on a busy disk. It now reads the adjacent chunks of a request together.
6,700 chunks, or 420 MB of state, then took 1.3 s with their load.

All three changes together, in three further alternating runs. That host was slower and contended, and u was 0.7 to 0.9.

| | Before | After |
| --- | --- | --- |
| Lag 3 s after the restart, s | 7.5, 6.9, 6.9 | 3.2, 3.3, 2.2 |
| Lag at the second fault, s | 6.0, 4.7, 5.3 | 1.9, 2.7, 1.4 |
| Its stall, ms; the pause ends after 3,000 | 3,018, 3,038, 3,032 | 1,248, 1,949, 1,139 |
| Stall at the third fault, ms | 7, 56, 11 | 353, 628, 7 |
| Acknowledged, % | 99.45, 99.98, 99.83 | 100, 100, 100 |
| Criteria met | 2, 2, 2 | 2, 3, 2 |
| CPU-seconds that the host took | 29, 5, 72 | 53, 55, 61 |

The third stall rose because the cluster now serves during the pause, so the paused replica has a lag to make up. No run had a violation.

## What remains

**`failover` and T17 still miss their criteria.** A fetched checkpoint is at least 2 s old, and at u near 1 that lag does not shrink. Seconds without
a fault also exceeded the p99 of 20 ms. Both need a lower u. The alternative is to admit requests only at the pace of a nearly current backup, which
moves the wait from the next fault to the seconds after each restart.

`tour_faults --gateways 6` on 24 busy cores met 2 of 6 before these changes, with a stall of 226 ms and a longest wait of 1,246 ms. With them and
`--rate 200000` it met 2, with 168 and 2,161 ms. The kill in the mass expiry cost 132 and 102 ms; the longer stalls followed the zone's pause, and were not traced.
