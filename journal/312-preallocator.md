# 312: One preallocator

Two mechanisms wrote zeros. One extended spare files at 32 MiB/s while the log took under 24 MiB/s. The other wrote the
[reserve](193-log-reserve.md) at 384 MiB/s once the log had stayed under 16 MiB/s for a second. Those rates fit one disk.

Now only the reserve exists, with at least two files, and a finished file replaces an empty spare. After a write of
zeros that overlapped a log write, the next waits for 16 sync latencies. Beside a busy log with syncs of 0.5 ms that is
the old 32 MiB/s, and a slower disk gets less.

| Rule considered | Why not |
| --- | --- |
| Stop while the log is busy half of the time | A log is always busy from about 3,000 requests/s, where overwriting still lowers the median. |
| Back off after any log write since the last zeros | At 50 requests/s and syncs of 3 ms, nine of ten waits would contain another write. |

`BenchmarkAppend/prefilling`, a new log at 128 MiB/s, in three alternating runs:

| | p50, µs | p99, µs |
| --- | --- | --- |
| Two mechanisms, both stopped at this rate | 234, 269, 252 | 380, 449, 437 |
| One preallocator | 202, 246, 217 | 430, 499, 479 |

The median falls by 30 µs and p99 rises by 50 µs. That applies only between the end of the reserve and the first recycled segment.
