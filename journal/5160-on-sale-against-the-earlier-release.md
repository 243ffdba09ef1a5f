# 5160: The on-sale against version 0.3

**Problem.** `on_sale` had a p50 / p99 of 2.5 / 10 ms against 2.2 / 4.0 in version 0.3 ([4070](4070-prepares-paced-by-execution.md)).

## Counts

Three replicas together, per second at 280,000 requests/s.

| | Version 0.3 | 52313a85 |
| --- | --- | --- |
| Prepares | 2,450 | 1,520 |
| Messages between replicas, per prepare | 4 | about 8 |
| Sleeps of the Go runtime's monitor threads and of the results file | 900 | 12,300 |

- **The results file.** Its goroutine slept in a system call, which the runtime counts as running. So it was preempted every 10 ms, and each time the monitor thread returned to its shortest period. A worker's loop now writes the file.
- **Heartbeats.** Version 0.3 announced a commit only to feed consumers. Each prepare now carries the primary's last digest, and a busy cluster sends the backups other reports at most every 2 ms.
