# 111: Logged time with a slow clock in a bare majority

## Problem

The primary stamped the time that a majority's wall clocks had reached. With two of three replicas live, that is the lower
of two clocks. If it was an hour slow, logged time stood still, so no hold expired. When the third replica returned, logged
time jumped, and every hold taken meanwhile lost the length of that period (entry 096).

## Options

| Option | Verdict |
| --- | --- |
| Catch up at a bounded rate | Every hold is shortened a little for a long time: at 1%, an hour's lag lasts four days, and `expires_at` is wrong for as long. The lag must also be told apart from an outage, which has to pass at once. Not built. |
| Log both bounds; take deadlines from the upper and expiry from the lower | Never shortens a hold and needs no memory. But a clock that is a year fast then creates holds of a year, which outlive its repair. Not built. |
| Move all deadlines at a jump | `expires_at` has been returned to the client. Not built. |
| The primary alone advances the last good time by its monotonic clock | One machine with a fast oscillator expires holds early. Not built. |
| **Each replica does so, and a majority of those estimates decides** | Chosen: 8 bytes per message, and no change to the log or to execution. |

A majority of estimates includes one from a right machine. That one is a past lower bound plus real elapsed time, so it is
not ahead. The result is also capped by the wall clocks. With all replicas live the stamp is the same as before.

An estimate is lowered only while all replicas are live. Lowering it to the upper bound at any time looks simpler, but a
delayed message lowers that bound, and in a bare majority with a slow clock nothing would raise the estimate again.

## Result

One clock is an hour slow, and a bare majority runs for 10 s (`clock_test.go`, 3 to 6 replicas):

| | Before | Now |
| --- | --- | --- |
| Lag of logged time, and so its later jump | The whole period, up to the hour | 0 |
| The same after that replica restarts | The whole period, up to the hour | From the last op to the restart; it does not grow |

The second row stays. The restarted replica has only its slow clock and the last timestamp in its log. It could adopt its
peer's estimate, but then one machine would decide the time, and an early expiry is the worse error.

[Entry 114](checks/114-generations-review.md) corrects three cases in which this rule lagged or ran ahead.
