# 206: Moving the role of a slow primary

## Problem

A primary that was delayed by 40 ms, or paused for 60 of every 180 ms, kept its role and set the p99 (178 and 94 ms) until the fault ended.

## Options

| Option | Verdict |
| --- | --- |
| Backups or gateways vote when commits are late | Overload and a slow majority look the same, and it does not say who would be faster. Not built. |
| Try another primary and compare | Changes the view under every overload. Not built. |
| **Each replica estimates what it would add as the primary** | Chosen. Round trips, pauses of the loop and syncs are measured alike in every role. |

- **Queues must not count.** Round trips and syncs use the lowest value of each 100 ms. Under `overload.json` the estimates stayed below 4.4 ms, with
  2.8 on the primary, against a threshold of twice the best plus 4 ms.
- **Pauses need their own measure**, since the lowest round trip hides them: the delay of the replica's own ticks. Four must occur in 2 s, because a contended host
  gives single ones of 20 to 100 ms. So pauses below the timeout that are more than 600 ms apart, or shorter than about 15 ms, move nothing.
- **The disk counts a quarter.** A commit does not wait for it, but the primary would stop at 256 MiB of unsynced log.
- **A shared slowdown** reaches the primary's own estimate before the backups' reports do, hence the wait of 300 ms plus the estimate.
- **The role may be the cause**, for example through the primary's packet rate. A successor that is slow from its start keeps the role for 30 s.
- **The successor** is chosen by skipping view numbers, which needs no new message: the highest view wins. It is the next one in turn unless that is clearly worse.
  `view_change_count` of the benchmark was a difference of view numbers, and now counts the changes.

## What went wrong

| Case | Fix |
| --- | --- |
| A primary that only one backup hears chose that backup as its successor. | A replica without a responsive majority skips no view. |
| On an idle cluster with uniformly slow disks, one write could be two samples at the primary and one at a backup, for good. 2 of 12 seeds moved the role. | The disk counts only in periods with a write. |
| The worst second of a 40 ms delay had a p99 of 123 and 148 ms. A gateway filled its 8 pack slots in a few ms, and later requests waited 80 ms for a slot and 80 ms for the result. | A pack leaves 10 ms after the last one although the pipeline is full: 95 ms. |

## Measurements

One machine, 3 replicas, 250,000 requests/s from 20,000 clients over datagrams, healthy p99 5 ms. Two earlier runs on a contended host, over TCP, missed most criteria, also before the first fault.

| Fault of the primary | Role moves after | By | Worst second's p99 | p99 from 2 s on |
| --- | --- | --- | --- | --- |
| Delay of 40 ms | 0.6 s | the estimate | 95 | 5.0 |
| Pause for 60 of 180 ms | 60 ms | the timeout (205) | 71 | 5.7 |
| 50 ms more per sync | 0.6 s | the estimate | 6.9 | 5.4 |

With 5 replicas, on a noisier host, the three rows gave 159 / 24, 98 / 48 and 12 / 7.1 ms, with three view changes. The misses were not traced.

The last hand-over with 3 replicas took 7 ms from the first vote to the first result. Not detected: a primary that is slow only toward the gateways, or only in its apply thread.

Tests: `TestSlowPrimaryLosesItsRole`, `TestSlowPrimaryHandsOverOncePastASlowSuccessor`, `TestSlowMajorityCausesNoFlapping`,
`TestRoleThatMakesEveryReplicaSlowMovesOnce`, `TestUniformlySlowDisksOfAnIdleClusterCauseNoViewChange`, `TestFullPipelineHoldsARequestBackBriefly`.
