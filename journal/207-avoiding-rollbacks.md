# 207: View changes without a rollback

## Problem

A deposed primary that has executed a discarded prepare reloads its checkpoint and replays the log (120). With more view changes that
would be frequent, and such a replica cannot lead for seconds.

## Options

| Option | Verdict |
| --- | --- |
| An undo log | Doubled the apply time (032). The write guard works per 64 KiB chunk, and a prepare touches thousands. Not built. |
| Execute only what a backup has received | Needs a further message per prepare and backup, and hides only the sync. Not built. |
| Drain the pipeline before a hand-over | Adds the slow primary's round trip to every waiting request. Not built. |
| **Stop speculating, keep serving, and abdicate when the executed ops are committed** | Chosen for hand-overs. No request waits for it. |
| **Speculate only while a majority has echoed a recent message** | Chosen for pauses. |

I expected a paused primary to lose what it had executed before the pause. It does not: a prepare is in the kernel's send buffer before it
executes. The discarded ops were those that it prepared *after* it resumed, from packs that had waited. Ticks cannot see that, because
they stop too, so `IsViewCurrent` compares the echo with the monotonic clock.

## What remains

A primary that is cut off, or suddenly delayed by more than the timeout, executes up to 40 ms of prepares that no backup gets, and still
reloads its checkpoint. It acknowledges prepares meanwhile, and is not chosen as a successor. None of the benchmark's pauses, stutters and
hand-overs caused a rollback. The simulator makes 113 in 2,000 seeds.

Tests: `TestPlannedViewChangeCausesNoRollback`, `TestResumedPrimaryDoesNotRollBack`.
