# 6008: A running monotonic clock was ignored after a view change (S3)

Found by a model-run test of disks and clocks.

**Effect.** The primary's process was killed, the others changed the view, and then rebooted with wall clocks 200 s ahead. Holds ended 200 s early, although
the first machine's clock had kept running.

**Cause.** A new primary used no estimate from before the view of the last op, because that view *might* have started from the wall clocks. After such a
start, an earlier estimate is wrong by the uncounted outage. The log did not say whether it had.

| Option | Verdict |
| --- | --- |
| Use the earlier of the estimate and the wall clocks | It ends no hold early, but prolongs them for slow wall clocks, and after each uncounted gap. |
| Keep the view of the last such start in the metadata | A state transfer skips the op that shows it. |
| **Log it in each prepare** | Chosen. The high 7 bits of the flags hold its distance from the prepare's view, from rules version 5 on. |

Earlier estimates are used only if there is no later one. They lack the slew of the views that they have missed, so a view that has slewed by over 1 s
ends the sequence.

**Tests.** `TestClockThatMissedViewsOutranksTheWallClocks`, `TestClockFromBeforeAnUncountedGapIsIgnored`.

**Remaining.** A clock that has missed over 127 views, a change of the members, or such a slew counts as rebooted.
