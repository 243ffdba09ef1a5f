# 2310: Independent check of the backups' speculation

The check of [entry 2301](../2301-backups-execute-before-the-commit.md) took 35 minutes on a loaded machine. Nothing exposed a discarded op or a minority's result.

| Tried | Result |
| --- | --- |
| 6,000 new seeds of four kinds, and 450 of `TestLaterHistorySeeds` | One failure: find 1 |
| 5 replicas, 10 million seats, 15,000 requests/s with readers, consumers and an archive; 10 partitions of the primary with one backup | 19 rollbacks, 18 of them in pairs; no violation; stalls of 75 to 355 ms |
| 3 replicas, 5,000 requests/s; 10 partitions, one slow backup while the other is down, a kill beside a returning replica | No violation; stalls up to 679 ms |
| A library application that panics after a change, 3 times, each followed by a corrected program | Each event applied once |
| Stalled checkpoint writes on 1 to 3 replicas and a failover, simulated | No wait over 100 ms |
| Label copies, list snapshots and shared seat maps, by reading | Each step waits for a majority's digest |

Full disks and backups were checked only in the simulator.

## Finds, all fixed

1. **A loss of archived history**, unrelated to speculation. A replica that had installed a checkpoint uploaded op 25 first, and the store then failed. All others counted ops 14 to 24 as archived,
   and recycled them. Only a log with `KeepsUnarchivedOps` had waited for the upload of a gap. Now the others wait too, up to their disk limit.
2. **`trust-state` refused a former backup** with an uncommitted op. A backup now waits for the commit while every majority without the primary needs records from its disk.
   So with 1 of 3 or 2 of 5 replicas 32 MiB behind, a result takes two round trips again. Letting the command commit the op was rejected: a returning replica could discard it.
   The two known outages of a primary remain.
3. **The view change of 1,140 ms** was a repair request of the old view, whose lost response was awaited for 1 s. Repeating it only on the new primary left 1,100 ms with 5 replicas, so all replicas repeat it.
   A change now takes at most 120 ms, or 320 while the failure detector's backoff lasts.

## Changed tests

Both are as strict. `alterReportsAfter` must damage both reports of a digest. `repeatArchivePasses` supplies the timer by which a standby uploader takes over, and keeps the timeout and the assertions.

## Speed

| Attempt at `delayed_replicas` | Mean wait for a pack, ms | p50, ms |
| --- | --- | --- |
| Distance counts up to 1.5 ms (dedicated machine) | 1.74, 1.43, 1.46 to 1.43, 1.42, 1.42 | 11.0, 10.7, 11.0 to 10.9, 10.8, 10.7 |
| Also `gateway.pipeline_depth` 16 (loaded, 20,000 requests/s) | 1.20, 1.18 to 1.24, 1.22 | 9.5, 9.7 to 10.1, 9.9 |
| Kept: an interval of 1 ms on links of up to 2.5 ms (the same) | 1.26, 1.21, 1.15 to 0.61, 0.61, 1.59 | 9.5, 9.3, 8.9 to 7.8, 8.3, 8.0 |

The first attempt failed because the delay begins after the route's minimum is measured, and so counts as queueing. The kept rule changes nothing below 1 ms or from 4 ms on. It was not run on separate machines.

With 100 million seats, 2.6 GiB per replica and 200,000 requests/s on a dedicated machine, a restarted backup caught up in 5.7 s before these fixes. In the one run after them it had not within 6.5 s.
Both miss the target of 5 s. The longest stall was 14 ms. Checkpoint writes are staggered by at most 1 s per group of replicas, so longer ones overlap.
