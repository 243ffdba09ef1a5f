# 9201: Why `TestFiveReplicasWithTLS` times out without CPU time (I8; partly open)

**Found by** model runs at load averages of 600 to 1,000, whose logs are gone. Three model runs moved the test and its nodes to one CPU beside busy loops.

| Busy loops | From | Result |
| --- | --- | --- |
| 5 | `recreate_needed` | The fault took 130 s instead of 8, with 9 view changes. The test passed. |
| 12 | The second fault | `status` was not healthy for 90 s: the nodes kept losing the primary, and test writes exceeded 1.5 s. |
| 12 | `recreate_needed` | No client was served for 90 s, although it had 15 CPUs of a busy machine again for the last 38. |

**First cause: too little CPU time.** The load is open loop, so it does not slow down with the machine. In the first and the third run the test and its nodes got 0.65 to 0.8 cores, and their threads waited
35 to 70 times as long as they ran. In the third, slow requests took 1 to 3 s, against a failure timeout of 280 ms. The second run is consistent with that, but it stayed on one CPU, so it excludes no hang.

**Second cause: a stop without a seal.** In the third run a replica of the bare majority logged "stopping without a seal". The seal needs at least 50 ticks, which a late loop does not make up for, and
writes that took 1 to 2 s each, but the stop allows 5 s. The fault then deleted the watermark, so the replica rightly waited for the two absent voters. Nothing is lost.

**Not fixed.** Every bound has this case, and a longer one would delay each stop beside a stalled disk. It is a known issue, with `TestKnownBugThrottledStopInABareMajorityWritesNoSeal`. No limit of the test was changed.
