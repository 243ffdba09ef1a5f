# 250: Clock bounds, and outages that only wall clocks measure

This changes three rules of [entry 186](186-elapsed-time.md). Each gave a wrong result with correct clocks.

## A delayed message looked like a slow clock

The primary compared a backup's monotonic clock with its own at each arrival. A delay set logged time back, and the return
forward needed the consent of the wall clocks. So pauses lost time, and slow backups shortened holds.

| Option | Verdict |
| --- | --- |
| No rate correction | The simplest, but one fast monotonic clock would again end holds early. Not built. |
| Filter the samples, by a minimum or a median | Any filter fails for a delay that outlasts its window. Not built. |
| **Treat each sample as an interval** | Chosen. The echo gives the round trip, and the peer's clock lies within it. Intervals of clocks with equal rates always overlap, so only the distance between two is drift. |

This removed the consent of the wall clocks with its exception. A backup's estimate follows the
same rule, so a late last message of a primary loses nothing.

## A boot ID does not identify a clock

Clones of a virtual machine share it. The estimate from the last prepare now needs the wall clock to measure the same gap within 100 ms.
Requiring only that would lose a case that worked: all wall clocks step while the processes restart. The watermark tells the two apart,
since it exists only on the machine that prepared the op. Even with it, a gap that is longer than a plausible wall clock's is not
believed. Mixing the host name or a MAC address into the ID was rejected, because clones often share those too.

## A long gap did not count

Above a minute, holds kept their remaining time, so a confirm succeeded after `expires_at`.

| Option | Verdict |
| --- | --- |
| Believe every gap | Wrong clocks end every hold, session and key for good. |
| Expire the holds, and keep their seats from sale | A correction could not resume them, and keys would still expire. Not built. |
| Suspend every hold from before the gap | A hold of a day could not be confirmed after an outage of ten minutes. Not built. |
| **Give those holds two deadlines** | Chosen. They work until their `expires_at`, and keep their seats until their timeout has run in logged time. |

The bound is 4 minutes. A higher one only frees seats sooner, and lets larger errors of the clocks end holds. The state has one entry
per gap and a hold finds its entry by its start time, so a gap changes no ticket. `correct-time` does, 8,192 per prepare.

## The oracle

It had been given an allowance for the error that it observed in a gap between two readings of stepped clocks. That is removed. Such a
gap now counts 100 ms less, so the error is never toward an early end.

The oracle also had no bound on time lost across views. With one of 1 s for runs without a wrong clock, 5 of 6,000 seeds failed, because
a message had waited for over a second. The first guess was that a new primary read its peers' wall clocks from such messages. Without an
estimate it now waits for prompt ones, for at most the failure timeout, but that alone fixed none of the seeds. The late message had been
a backup's first of a view, or had carried the only estimate. No estimate now comes from a message whose round trip exceeds half of the
failure timeout. An ordinary failover has an estimate and does not wait.

## Tests seen to fail on 2924e55

| Test in `vsr/clock_gap_test.go` | Error of logged time |
| --- | --- |
| `TestDelayedMessagesDoNotMoveLoggedTime`, `TestDelayedLastMessageOfAPrimaryLosesNoTime` | -30 ms, the delay |
| `TestDelayedMessagesDoNotSpeedUpTheSlew` | +30 ms within 30 ms |
| `TestCloneWithTheSameBootIDDoesNotMoveLoggedTime` | +2 h, -30 s and -20 s |
| `TestGapCountsWithoutTheLastPrimary` | -2 minutes |
| `TestGapThatSteppedClocksMeasureIsNotOverestimated` | +10 ms |

`inventory/time_gaps_test.go` and `TestLongOutageSuspendsHoldsUntilTheTimeIsCorrected` cover the suspension. In the latter, 2924e55 with a new boot ID
answers `ok` to a confirm 45 minutes after its `expires_at`.
