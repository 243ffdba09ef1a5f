# 173: Retention that fits each disk

`init` sizes `retention_bytes` from the operator's disk. Replicas with smaller disks all filled at the same op, which stopped the cluster.

| Option | Verdict |
| --- | --- |
| Refuse to start | An outage for a setting that has a safe interpretation. |
| Cap by the capacity at the start | Misses other files and other replicas on the disk. |
| Half of log plus free space | Cuts a deliberate 400 GiB on a 500 GiB disk. |
| Four fifths of log plus free space, measured at each maintenance step | Chosen. The sum is constant while the log grows, so the limit does not oscillate. |

A lower limit frees nothing without a checkpoint, and the primary marks those by its own configuration and only under load. So a replica checkpoints by itself
when that would make three quarters of its retention reclaimable. The regular interval is at most half, so a replica whose disk fits rarely does.
Such a checkpoint needs no majority, and has no peer to compare its hash with.

Further case: after a lower retention, four recycled files of the old segment size, up to 512 MiB, stayed as spares. They are now deleted.

Trial: three 256 MiB ext4 volumes, `retention_bytes = 400GiB`, an archive, 30,000 requests/s for 60 s. The retention settled at 156 to 174 MiB, free space never
fell below 45 MiB in the samples, and all 1.8 million requests were acknowledged.

Tests: `TestRetentionFitsTheDisk`, `TestLowerRetentionDeletesLargeFiles`, `TestLowerRetentionFreesSpaceOnAnIdleCluster`. The simulator's small retentions exercise these checkpoints in most seeds.
