# D10: a forced quorum that lost sales left them on sale

**Found by** a model-run test of mixed faults.

**Symptom.** The old region failed during a planned switch. `status` advised `--trust-disk`, which paused nothing, and a sold seat was held
again at once.

**Cause.** Only a promotion paused the sales. For every other fork the runbook left that to the operator, after the sales had resumed.

**Fix.** The initiator records in the fork whether requests may be lost, in the field that marked a promotion, so formats and rules stay
the same. It is set unless the founders with complete disks intersect every majority, the log reaches the start of the epoch and has no
undecided change, the history is not replaced, and no selected log is given up.

**Remains.** An old copy of a disk looks complete; `--trust-disk` is the operator's statement that there is none, and `--pause-sales` covers
the opposite (`TestKnownBugForkOfAnOldDiskPausesNoSale`).
Pausing after *every* forced quorum would need no such statement. It was not chosen, because it would also stop the sales
after the lossless recovery from a reboot with one machine absent.

**Tests.** `TestForkSaysWhetherRequestsMayBeLost`, `TestForcedQuorumWithAnEmptyDiskPausesTheSales`.

**Cost.** After such a fork each sale needs `packlog sale open`.
