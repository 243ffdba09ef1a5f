# 2115: The check of the majority's results, and checked replays

Runs of 1 to 3 minutes on three real processes, under 500 to 8,000 requests/s with a checker of the replies.

| Fault | Result |
| --- | --- |
| A primary or a backup alters results, omits changes or applies batches twice; with and without a stopped replica; both applications | 20 cases. No wrong reply or recorded change. The replica exits, and a restart repairs it. |
| The same build replays ticketing's feed | **It served 292,008 instead of 349,688 bytes.** Fixed, see below. |
| A state that differs while the results do not, and one replica down | Its backup, the archives and a transfer from it have only the confirmed checkpoint. |
| Both backups take 100 ms per op under a saturating load | The primary stays within 100 ops of them. |
| Kills of one, two or all replicas, pauses and transfers, with a checkpoint every second | No stall; every replica stores checkpoints. |
| Disks that another program fills; checkpoint writes delayed by 0.3 and 20 s | Checkpoints and recycling resume afterwards. |
| One and two replicas of version 0.4, with each replica down in turn | No stall; every replica stores checkpoints. |
| A disk that is too small for the next checkpoint, and one replica down | **The healthy peer rolled back every 2.5 s, and `status` advised `trust-state`.** A replica now stops asking once it has a majority's hash. |

The tests that 2050 and 2051 changed are as strict as before, or require the decided behavior. One had lost a partition, which is restored.

## Checked replays

| Option | Outcome |
| --- | --- |
| Exclude replays from the promise | Version 0.4 did, but every snapshot and every first read is a replay. |
| A trial replay, as in other applications (792) | Twice the work, and the log may be recycled between the two passes. |
| Log the digest in ticketing's prepares, and withhold replayed changes until one covers them | Chosen: one pass, and no further op. |

The last ops and a snapshot are compared with the replica's agreed digest. A trial remains for a snapshot at an earlier op, and after
64 MiB without a digest. No digest covers the last ops before a gap; refusing them would lose changes that no other replica may have.

An unlogged read is still one replica's, as in version 0.4, whose guarantees did not say so.
