# 3021: Large checkpoints in turn

**Problem.** A replica waited for its [turn](310-checkpoint-pacing.md) only if all changed chunks fitted the copy buffer. With 100 million seats
all replicas therefore wrote at once, and no majority had an idle disk.

| Option | Outcome |
| --- | --- |
| Turns at the usual 256 MiB/s | Not built. Three turns of 0.55 GB fill the interval of 6.6 s, so execution would always use the undo log, and a restart would replay more. |
| A buffer for all changed chunks | Not built. It takes 1.2 GB here. |
| Multiply the rate by the number of turns, and wait until the undo log is half full | Chosen. All turns together take as long as the common write did. |

One run on a busy machine with one disk: 100 million seats, 400,000 requests/s, 20% of them confirmations, and 1.2 GB of changed chunks per checkpoint.
The copy buffer had 256 MiB. Cells are the seconds after the snapshot in which a replica wrote.

| Checkpoint | Replica 0 | Replica 1 | Replica 2 |
| --- | --- | --- | --- |
| 1 | 0 to 1.0 | 0.5 to 1.6 | 1.6 to 2.8 |
| 2 | 0 to 1.2 | 1.0 to 2.4 | 2.0 to 3.3 |
| 3 | 0 to 1.4 | 1.0 to 2.5 | 2.0 to 3.8 |

Neighboring turns overlap, because a turn is at most 1 s. On a disk that needs half of the interval for one checkpoint, all replicas still write at once.
The effect on latency was not measured: it needs a disk per replica.

## Restarts

In that run a killed backup scanned its log in 0.7 s and loaded its checkpoint in 0.7 s. Its execution was then 9.2 s behind, and still 2.2 s behind
14 s after the restart, so **it starts within 5 s but does not catch up in that time.** It abandoned a [transfer](3020-catching-up-in-execution.md) of 19,000 chunks, because its replay was faster.

The two stalls of 2.7 and 5 s that version 0.4 had at this size did not recur; the longest in two runs was 207 ms. They remain unexplained.
