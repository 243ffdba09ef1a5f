# 10143: A stalled disk is a storage error

**Problem.** With the primary's file system frozen, its role moved and sales went on, but `status` said `healthy; 3 of 3 replicas vote` 78 s later. The next step of a rolling restart then stopped all writes.
Health followed heartbeats and execution, and both continue without a disk. A frozen backup instead slept in `io_submit`, so its status and metrics hung, and nothing named the disk.

**Decision.** A write to the log or the metadata that has run for 5 s is a `StorageError`, like a full disk. The vote count, `/readyz`, the metric and the alert already follow that field.
A status request that finds the replica's thread in `io_submit` for 1 s is answered without that thread, with the same error.

| Option | Verdict |
| --- | --- |
| Compare each replica's durable op with the commit | Rejected: it cannot tell a disk from a slow link or a replica that catches up. |
| Submit with `RWF_NOWAIT` | Not tried. It would keep the loop running only where the kernel honors it, so the status would still need an answer without the loop. |
| Give backups the primary's log worker | Rejected: it costs two wake-ups per write ([040](040-wal-write-mode.md)) on the path of every commit. |
| A limit below 5 s | Rejected: `/readyz` would remove the replica's gateway from a load balancer for one slow sync. |

**Result.** On a frozen ext4 volume, `status` names a former primary after 5 s and a backup after 1 s, and is healthy again after the thaw (`TestStalledDiskIsReportedUntilItsWriteCompletes`).

**Limit.** An idle cluster has no pending write until a probe makes one. So the first `status` after the stall can still be healthy, unless monitoring has probed 5 s earlier.
