# 186: Logged time measures elapsed time

This replaces the rules of entries 111 and 114.

## Problem

The primary stamped a majority's wall clock, and never less than the last stamp. All clocks a year ahead for 2 s ended every hold, and
then nothing expired for a year. A slow clock that restarted in a bare majority lost 20 minutes in a test, and the later jump ended holds.
Both have one root: a single number was both the date and the measure of durations.

## Options

| Option | Verdict |
| --- | --- |
| Limit the rate at which stamps follow the wall clocks | A year's error stays for ever at any rate that does not shorten holds, and a log that is already ahead cannot go back. Not built. |
| A logged correction that rewrites every deadline | Work in proportion to the state, in three tables, with a deadline tree to rebuild. Not built. |
| **Logged time follows monotonic clocks; an offset in each prepare gives the calendar time of results** | Chosen. A correction touches no state, so it cannot end or prolong anything. It costs one pass over the results while the offset is not 0. |
| The offset follows the wall clocks by itself after some minutes | It would hide wrong clocks, and put their times into the feed. Not built: an alert and `packlog correct-time`. |

## Cases

| Case | Rule |
| --- | --- |
| View change | Backups follow the primary. The next one takes the wall clocks, clamped to the range of the live estimates. |
| Restart of all processes | The prepare records the primary's boot ID and `CLOCK_BOOTTIME`. A file per replica would also cover an absent primary; not built. |
| Suspension | `CLOCK_BOOTTIME` counts it. Go has no vDSO call for it, so it is read only after a step of the wall clock. |
| Wrong rate | The primary corrects its rate to a majority's monotonic clocks. |
| Drift | A slew of 500 ppm toward wall clocks within a minute. |
| New cluster | The wall clocks of a majority. |
| Reboot of all machines, restore, upgrade | A year's outage and clocks that are a year ahead look the same. A gap of up to a minute counts. A longer one moves only the offset. |

The last rule prolongs a hold by a long total outage, in which it could not be confirmed. Counting no gap at all would shift every expiry
time at each upgrade or quick restore. The price of the minute is that clocks which step ahead by less during such a gap shorten holds by the step.

A build of 2d8a5a7 with a settable clock was driven a year ahead and killed. After the upgrade, and after a restore of its backup, a hold of
15 minutes showed the right year without any command, and one of 5 s, frozen until then, expired 5 s later.

## What failed

- **A majority of independent estimates,** on paper: a replica that had measured a gap returns to peers that had not, and time jumps. So an
  estimate counts only if it is from the view of the last op or later.
- **Taking every sample of a backup's clock,** on paper: after a pause the primary reads old heartbeats, and would lose the pause for good.
  A backup's estimate is an echo of the primary's time, so it gives the round trip, and samples above 250 ms are ignored.
- **Recording only a positive skew in the prepare.** 2 of 8,000 seeds gained 0.5 to 0.7 s: logged time lagged while the wall clocks were behind or
  disagreed, and the next reboot made up for it. The prepare now records an upper bound of the wall clocks, signed.
- **Using a small negative lead,** in that fix: the errors of two right clocks added up, and 9 of 5,000 seeds were ahead of the true time.
- With clock faults made frequent, 1 of 4,000 seeds combined a step of all clocks with errors of 1 s into a majority that was 1 s ahead at a reboot of
  all machines. That is the stated limit, so runs with common steps now use 17 minutes as their small error.

## Tests

The simulator's oracle compares all committed ops with the true time. Following the wall clocks fails it in 20 or more of 200 seeds, and trusting
every gap in 3. `vsr/clock_step_test.go` has the cases; `TestStepOfAllClocksDoesNotMoveLoggedTime` and
`TestRestartWithASlowClockInABareMajorityShortensNothing` are off by a year and by 20 minutes on 2d8a5a7. The latter replaces a test that accepted the
lag. `TestWrongClocksAndTheirCorrectionEndNoHold` runs the command, lookups and the feed on real replicas.

## What stays

A monotonic clock must not jump. Logged time cannot pass the year 2104, so a log that 2d8a5a7 drove beyond it stays there.
