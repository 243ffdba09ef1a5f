# 4000: A standby region

## Problem

The loss of a region took a restore, which ends all offsets. Learners (3120) could run far away, but the log then crossed to each of
them, and reads preferred them. Nothing could make them serve without the voters.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Where is the region recorded? | In the membership; in the cluster file | The file. It selects senders and sources but no quorum, so replicas may disagree. A standby is a learner in a region without a voter, so a switch needs no second edit. |
| Who picks the relay? | The standbys agree; the primary | The primary, which names the targets in each prepare. The relay sends from its own log, so its message proves no more than a repair response. |
| How does a region take over? | A restore in place; a forced quorum with other voters | The forced quorum (2060). Only the set of voters is new. |
| Who pauses the sales? | The command; the op that begins the history | The op. A client could otherwise sell before the command's requests. The feed continues, so each pause is a change. |
| What becomes of the old voters? | Removed; learners | Learners. The fork is announced only to members, and that announcement fences them. |
| Where do the lost sales come from? | The archive; a replay of a stopped directory; the old replicas' feed | The feed. The archive lags by a second, which is more than a standby. |

## Two rules that the forced quorum lacked

- **The fence is durable.** It had lasted only while the fork was in contact. A whole old region is a majority, so it resumed selling at the
  next partition.
- **Fenced voters commit the log that a majority of them has.** After a power loss they do not know that their last ops were
  acknowledged, and no view change follows. The list would have lacked exactly the last sales.

The fork also inherits ops whose commit it did not know. `tail --lost` compares both feeds and omits those, or an operator would refund a
valid sale.

## What failed

- The primary kept sending to a dead relay, because no relay reached it. It now skips silent standbys.
- Both `recover` commands could report the zero history: each node restarts after a fork, and the status came in between.
- A repeated promotion was refused if the cut-off region answered first. The command now asks the named region first.
- Half of the clients that knew both regions chose a gateway of the standby, two round trips away. The Go client now prefers listed gateways.
- The simulator's check of the feed's end counted the majority of a cut-off region. A subscription counts only its own history.
- In 3 of 5,000 seeds the simulator required progress from a majority of the old voters while a promotion was not synced yet. It now
  treats that promotion as a pending change.

The simulator has one log, so its promotions lose no op. `TestPromotionsKeepTheirCommonOps` and the test on real processes lose some.

## Measurements

Three voters and three standbys ran on 24 busy cores, with TLS. A TCP proxy delayed each direction between the regions by 30 ms, so
there was no loss and no congestion window. The load was the mix of `smoke`, from 2,000 clients through one gateway. The lag is each
standby's own metric, sampled about 580 times in 15 s; the table has the worst standby. The switch ran under that load. The promotion
followed the load, with the voters paused by SIGSTOP. One further client, which knew both regions, timed both.

| Requests/s | Lag p99, max (ms) | To the standbys (MB/s) | Stall of the switch (ms) | From the promotion's command to a write (s) |
| --- | --- | --- | --- | --- |
| 200,000 | 90, 155 | 52.6 | 177 | 3.5 |
| 200,000 | 85, 153 | 52.8 | 99 | 2.8 |
| 200,000, `fan_out` | 82, 116 | 52.7 | 95 | 2.8 |
| 300,000 | 88, 96 | 76.6 | 132 | 3.0 |
| 200,000, plain learners | | 154.6 | | |

No run had a wrong answer. At 300,000 requests/s, 0.006% of the requests were not acknowledged and the p99 was 5 s, which is the
generator's queue timeout. The probable cause is that the load stayed at the old region's gateway after the switch. That was not verified.

## What remains

- After an outage of the link, each standby may fetch the missing log across it.
- Every node restarts after a fork, so a large state adds its replay to a promotion. These runs had 1 million seats.
- Only the Go client leaves the gateways of a standby region.
- An embedded application has no public hook for a promotion.
