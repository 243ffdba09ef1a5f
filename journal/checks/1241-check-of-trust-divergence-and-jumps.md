# 1241: A check of pending trust, view starts and clock jumps

A model-run check of entries 507, 510, 968 and 1020, by a reader who did not write those changes. It found [entry 1240](../bugs/1240-fast-wall-clock-confirms-a-jump.md).

| On real processes | Result |
| --- | --- |
| 40 runs of the runbook "Lost majority" with 3 to 5 replicas: reboots, interrupted recoveries, seals and empty disks, some beside 2c04144 | All served again with the earlier sale. Some needed the documented repetition. |
| A process with a fast clock pauses directly after the trust, is replaced, and resumes | A seat sold twice before entry 968. Now the process is fenced. |
| 274 faults under load with 3 and 5 replicas: kills, pauses, old and empty disks, reverts to 2c04144, over 200 views per cluster | No replica exited or reported a conflict. |
| A jump of the primary's or a backup's clocks, and pauses of the primary or of all replicas | A hold kept its duration. With 2c04144 the primary's jump ended it. |

No machine was suspended.

| Changed test | Verdict |
| --- | --- |
| `TestPeerThatStartsAfterTheTrustDoesNotCountAsAbsent` | Weakened: with a pending trust it passed if a minority could begin a successor. New cases with a damaged disk fail then, and also without the fix of entry 866. |
| `TestDiskWithAbandonedOpsIsRefusedByTheSuccessorHistory`, `TestRestartBeforeVerificationBeginsNoSecondSuccessor` | As strict: they detect the same four mutations as before. |
| The fencing model | As strict: the same properties and bounds, with one assumption fewer. `3,5,1 3,4,2 4,3,2 5,3,1` also pass without the new reduction. It never trusts an empty disk, which only scripted tests do. |
| The simulator's operator | It follows the runbook, with unchanged limits. Its random fault "trust disk" does not repeat a pending trust. |
| `measureLongestWait` | Stricter for upper bounds. The one lower bound still needs a request that waits so long. |

The proofs of entries 503, 505, 507, 510, 514 and 966 hold. That of 505 rests on two promises of availability: a seal needs only its witnesses, and a
trust needs no absent peer. Entries 507, 510, 512 and 518 name the parts that have a fix left to try.

Another model checked the repaired `TestPeerThatStartsAfterTheTrustDoesNotCountAsAbsent`: it caught all three of its mutations.
