# 209: Slow, restarting and lagging backups

## A stuttering backup

It had given a p99 of 45 to 94 ms. I logged every sync above 12 ms and every pause above 9 ms on each replica.

| Host | p99 while a backup pauses for 60 of 180 ms | Longest stage |
| --- | --- | --- |
| Contended; p99 before the fault 62 and 26 ms; TCP clients | 66 and 777 ms | `sync` and `reply` |
| Quiet; p99 before the fault 5 ms; datagram clients | 5.7 ms | |

I found no wait for the paused backup in the protocol, and the simulator shows none. In the second bad run the two *other* replicas had syncs of 15 to 140 ms and pauses of up to 112 ms.
While one of three replicas pauses, a commit needs both others, so each of their stalls shows. On one machine, the backup's 60 ms of backlog also lands on their disk.
The good run differs in host and transport, so their shares are not separated.

## A restarting backup

Writes stalled for 108 and 129 ms, 80 ms after a backup's restart: its six readers had 6 MiB in the shared disk's queue (005 had bounded each reader).
400,000 requests/s, alternating:

| | Stall ms | Catch-up |
| --- | --- | --- |
| 1 MiB per reader | 38, 50 | 3.4 s, 3.4 s |
| 128 KiB per reader, and log writes of 2 MiB in place of 8 | 8, 13 | over 3.5 s in both |
| **1 MiB shared by the readers**, so that a replay still reads 1 MiB (one run of `failover.json`) | 10.5 | 6.8 s after 3 s of absence |

The catch-up still saturates a shared disk: the other replicas' syncs took up to 76 ms, and p99 was 50 to 110 ms for four seconds. Smaller writes gave no clear gain, and would
keep a replica with a slow disk of its own from ever catching up, so they stay at 8 MiB.

## The source of a state transfer fails

The receiver waited 2 s for an answer, although the protocol knew of the failure after 280 ms, and the remaining majority needed the receiver. It now leaves an
unresponsive source after `failure_timeout`. The 50 ms of 205 would let a stuttering source discard every transfer. Repair, which loses nothing by it, leaves a source after those 50 ms and avoids a slow one.

Tests: `TestSlowMinorityOfBackupsCostsNothing`, `TestStateTransferLeavesAFailedSourceSoon`.
