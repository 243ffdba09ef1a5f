# 8610: The scripts of all earlier bugs, run again

A model ran the 305 scripts that show the bugs of 0.5 and of earlier releases at be8219b4, on an overloaded machine, and another repeated the 47 that did not pass at 965489b1. None showed a new bug.

| Scripts | Verdict |
| --- | --- |
| 258 | Passed. Two did so only because a flag was refused, and pass with the right one too. The other outputs were searched for such refusals, not read. |
| 13 | Passed when repeated: six had shared a port, two fell into a stall of the machine, and five had lacked CPU time. For one of those the evidence is circumstantial. |
| 24 | Passed after an adaptation to a documented change, mostly `--expect-through`, the pause after `recover` and rules version 5. Nobody has checked the adaptations. |
| 2 | No longer reach their case, which `TestBurstsDoNotPostponeTheComparison` and `TestHistoryBeginsWithTheRulesThatAllReplicasHadAtTheBootstrap` cover |
| 6 | Show a known issue of the README |
| 2 | Failed once in their setup for an unknown reason, and passed twice. In one, `bootstrap` waited for 120 s; about 1,900 further bootstraps did not. |

Two misleading messages were seen on the way: [9202](../bugs/9202-two-misleading-messages.md).

## Before the release

Another model ran all 305 again: 116 at e7ba75ea, 147 at 6f5ae113 and 42 at c2365522. It found no new bug.

| Scripts | Verdict |
| --- | --- |
| 291 | Passed, some after an adaptation to a documented change. Five needed a repetition, after a setup error or a timeout at a load average of up to 1,170. |
| 6 | Show a known issue of the README |
| 6 | Are replaced by a test: five no longer reached their case in 0.5, and one expects what [6206](../bugs/6206-runbook-prunes-the-old-store.md) refuses |
| 2 | Fail in their setup on that machine. A copy of one that skips the wait passes, and `TestIDsOfOneDateFillEightTimesTheDirectlyIndexedPages` covers the other. |
