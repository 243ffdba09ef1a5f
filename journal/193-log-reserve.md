# 193: A reserve of log files

A new or idle replica has no log files to recycle, so the first minute of an on-sale extends files. A write and its sync, p50 in µs:

| | Overwrite | Extend |
| --- | --- | --- |
| One writer | 165 | 354 |
| Three writers | 340 | 653; after `fallocate` 670 |
| Three writers beside 3 x 85 MB/s of other writes | 369 | 864 |

| Option | On-sale p50, p99 in ms | Verdict |
| --- | --- | --- |
| As it was | 3.9 to 4.4, 7.3 to 9.2 | |
| Write zeros ahead of the busy log | 3.6 to 4.3, 8.6 to 9.6 | It doubles the bytes written |
| **Write zeros while the log is idle** | 3.1 to 3.7, 5.7 to 6.7; once 4.4, 10.6 | Chosen |

The session count sizes the reserve, because clients connect before a sale opens.

The first version filled the whole retention. When a consumer then took its share, files were deleted under load, the disk stalled while it
discarded their blocks, and p99 was 11 to 34 ms. So the reserve and the log together grow only to half of the retention.

Test: `TestReserveBecomesTheLogAndStaysWithinTheRetention`.
