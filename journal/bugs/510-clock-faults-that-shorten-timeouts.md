# 510: Clock faults that end timeouts early

**Found by** a model-run review of entries 114 and 250.

## Fixed: the primary's monotonic clock jumps forward

**Cause.** The primary took the jump for a pause, logged it, and the backups followed.

**Fix.** After an interval without a tick of more than 1 s and `failure_timeout`, a primary neither prepares nor announces its time, and hands over.
The next primary selects between the estimates by the wall clocks of a majority, as at any view change. After a real pause the estimates agree.

**Cost.** Such a pause now causes a view change also if all replicas paused together. `CanPrepare` reads the clock.

**Test.** `TestJumpOfThePrimarysMonotonicClockShortensNoTimeout` logged 200 s too much before. Runs on real processes led to [entry 1240](1240-fast-wall-clock-confirms-a-jump.md).

## Fixed: jumps between 50 ms and 1 s

**Cause.** They were below the threshold of the handover, and added up.

**Fix.** After such an interval the primary keeps its role, but prepares nothing and announces no time until a peer's estimate bounds its own. A round
trip that may span the jump does not count. Without such an estimate the interval counts after `failure_timeout`.

**Cost.** After a pause of more than 50 ms, the next prepare waits for a recent heartbeat, or for one round trip. A jump prolongs timeouts by 20 ms.

**Tests.** `TestShortJumpsOfThePrimarysMonotonicClockShortenNoTimeout` failed before. On real processes, ten jumps of 0.8 s in 7.0 s logged 14.8 s
before, and 6.8 s now. `TestResumedPrimaryDoesNotRollBack` expected a discarded prepare after a pause of 1 s, and that primary now creates none.
It has a second pause of 90 ms with the former expectation, which fails without `IsViewCurrent`.

## What remains an assumption

`TestCommonErrorOfAllClocksCountsAsElapsedTime` shows these two cases.

| Fault | Run with the same inputs, in which the time must count |
| --- | --- |
| All wall clocks are up to 4 minutes ahead at a reboot of all machines | A longer outage with right clocks |
| All monotonic clocks jump forward | A pause of all machines. If the wall clocks do not jump, they are set back during that pause, which must prolong no timeout (`TestPauseOfAllReplicasCountsAlthoughTheirWallClocksStepBack`). |

A third case was a series of jumps of the primary's clock of at most 50 ms each, of which the rate correction removes 20 ms. Ordinary scheduling
delays are as long, so a lower threshold would put a round trip before most prepares of a busy machine.

An attempt let the rate correction remove up to 150 ms per sample, and discarded the samples after a confirmed jump. It passed that case, except behind
slow links, and the tests of the clock, the protocol and the simulator. Two of 3,000 further seeds failed, which they also do without it (entry 1682).
It also set logged time back by 150 ms when a backup with a slow clock became part of a bare majority. A version without that defect passed on real
processes, but too late to be kept. [Entry 2070](../2070-every-replica-checks-its-clock.md) has the fix.
