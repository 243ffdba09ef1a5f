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

The simulator has one log, so its promotions lose no op. `TestPromotionsKeepTheirCommonOps` and the test on real processes lose some.
