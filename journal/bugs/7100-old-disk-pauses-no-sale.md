# 7100: A forced quorum with an old disk paused no sale

**Found by** reading, during the fix of journal 6103.

**Symptom.** One founder had an old copy of its disk, and the other had missed a sale. The fork lost that sale and left the show open, so the
seat was sold again.

**Cause.** The fork counted every readable disk as complete, unless the operator passed `--pause-sales`. But a forced quorum is needed only
when the disks cannot be verified, so it never has that proof.

**Fix.** Every fork pauses the sales. `--no-old-disk` replaces `--pause-sales`: it is the operator's statement, under which the rule of 6103
still decides. A command of 0.5 sends no such parameter, so its forks pause too.

Counting only verified founders as complete was dropped. With 3 or 5 voters, founders that are verified and intersect every majority need no fork.

**Tests.** `TestForkOfAnOldDiskPausesTheSales`, `TestForcedQuorumWithAnOldDiskSellsNoSeatTwice`. The scenario `trust_old_disks` now passes no flag.
`trust_intact_disks` and `TestTrustDiskEndsBlockedRecovery` sell on after their forks, so they pass the new one.

**Cost.** After a lossless `--trust-disk` without the flag, each sale needs `packlog sale open`.
