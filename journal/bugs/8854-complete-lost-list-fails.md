# 8854: `tail --lost` fails with a complete list (FORKS3, FORKS4, open)

**Found by** a model-run test of the fixes of `tail --lost`.

**Symptoms.** The command printed every lost sale, exited with 1, and advised what the operator had done already:
1. after a standby had rebooted during a promotion that was then repeated;
2. if the replaced log ended with an undecided change of the members.

**Causes.**
1. A rebooted founder keeps no proof of its log without `recover --no-old-disk`, which a promotion does not accept.
2. A log that ends its epoch is neither committed nor counted, because other voters may have continued it.

**Changed.** The errors name both reasons. No fix was tried: each widens what counts as proof of a complete list, and the present error is on the safe side.
For 1, a promotion could accept the flag for that proof alone. For 2, the log could count if the answers intersect every majority of the next voters, and none has their epoch.

**Tests.** `TestKnownBugLogOfARebootedFounderOfAPromotionNeverCounts`, `TestKnownBugReplacedLogWithAnUndecidedChangeNeverCounts`.
