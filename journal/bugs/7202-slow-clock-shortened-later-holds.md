# 7202: One slow wall clock and two reboots ended holds early

**Found by** the simulator with forks that lose ops ([7200](7200-forks-that-lose-ops.md)), in one seed of 4,000. It is a regression of
[6046](6046-fast-clock-hid-an-outage.md), and was never released.

**Effect.** A bare majority with one slow wall clock resumed after an outage, which logged time therefore omitted. After that clock was corrected
and all machines had rebooted, logged time jumped by the first outage, 2 minutes in the test. The holds from between the two ended early by that time.

**Cause.** A prepare said that only a minority had a lead whenever the lowest clock was *not after* the calendar time. That also holds if the lowest
clock is far before it, where that clock is the wrong one and the lead of the others is real.

**Fix.** The lowest clock must be within a second of the calendar time. That alone failed for a clock that is slow by less than the outage, since the
calendar time then resumes at that clock. So a lead that has existed since the time was taken from the wall clocks is never a minority's either. A new
primary learns that from the last prepare.

**Test.** `TestSlowClockOfABareMajorityShortensNoLaterTimeout`.

**Cost.** One fast clock can again hide a part of an outage if a bare majority has already rebooted with it, or if the calendar time is over a second ahead.
Those inputs equal the ones of a slow clock. Holds then end late or are suspended.
