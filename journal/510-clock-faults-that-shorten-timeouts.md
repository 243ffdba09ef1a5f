# 510: Clock faults that end timeouts early (partly open)

**Found by** a model-run review of entries 114 and 250.

## Fixed: the primary's monotonic clock jumps forward

**Cause.** The primary took the jump for a pause, logged it, and the backups followed.

**Fix.** After an interval without a tick of more than 1 s and `failure_timeout`, a primary neither prepares nor announces its time, and hands over.
The next primary selects between the estimates by the wall clocks of a majority, as at any view change. After a real pause the estimates agree.

**Cost.** Such a pause now causes a view change also if all replicas paused together. `CanPrepare` reads the clock.

**Test.** `TestJumpOfThePrimarysMonotonicClockShortensNoTimeout` logged 200 s too much before. Runs on real processes led to [entry 1240](1240-fast-wall-clock-confirms-a-jump.md).

## Why it stays open

`TestKnownBugClockFaultShortensTimeouts` shows both cases.

| Fault | Run with the same inputs, in which the time must count |
| --- | --- |
| All wall clocks are up to 4 minutes ahead at a reboot of all machines | A longer outage with right clocks |
| All monotonic clocks jump forward | A pause of all machines. If the wall clocks do not jump, they are set back during that pause, which must prolong no timeout (`TestPauseOfAllReplicasCountsAlthoughTheirWallClocksStepBack`). |

A jump of the primary's clock below the threshold still counts. A fix is left to try: a round trip to a majority before the next prepare after
every short pause. A handover there would break the promise that a short pause causes no view change.
