# 7412: Clock faults shorten or prolong timeouts (K50, open)

Found by model-run tests of the clocks. `TestKnownBugClockFaultShortensTimeouts` and `TestKnownBugSlowWallClocksAfterAPauseProlongTimeouts` show it.

## Failed attempt

With `MaxTrustedGap` at 2 s instead of 4 minutes, the suspension of holds covered every reboot of all machines. Logged time then omitted each such outage with *correct* clocks too, so
every hold kept its seat beyond its timeout, and `TestGapCountsWithoutTheLastPrimary`, `TestPauseAtAnyMessageOfARestartLosesNoTime` and others failed by the outage's length. With wrong clocks the buyer
gained nothing: from the early `expires_at` on, the confirmation gets `hold_suspended` instead of `hold_expired`.

## Why no fix exists

Each fault gives every clock reading and message of a run that the guarantees cover, in which the opposite answer is required.

| Fault | The covered run | A confirmation of a hold that had 100 s left |
| --- | --- | --- |
| All monotonic clocks jump by 200 s | All machines pause for 200 s while their wall clocks stand still or step back, which must prolong nothing | Must succeed in the first, and fail in the second |
| All wall clocks are 200 s ahead after a reboot of all | The reboot takes 200 s longer | The same |

`TestRebootedMajorityWithSlowWallClocksLooksLikeAJump` runs the pair for late timeouts: a pause with slow wall clocks equals a jump of the only surviving clock, which must not count. At a view change, the delay
of the old primary's last message is known only to within a round trip, so either end of that interval is wrong in some run.
