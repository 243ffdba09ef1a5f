# 8102: Clients and `status` ignored parts of the recovery record

**Found by** reading, and reproduced on real processes.

**Symptoms.**
1. A `recover` that is killed after its request leaves only `pending_forks`. A `hold` beside that record was acknowledged by the replaced region.
2. If only the replaced region answered, `status` beside the record and the edited cluster file advised the cluster file with the earlier roles.

**Cause.** Only `recover` read the pending forks, and `status` did not read the record.

**Fix.** Whoever loads the cluster file refuses the histories that the last pending fork replaces. `recover` itself does not, since it decides
whether that fork has begun. If the first history still serves, `--trust-disk --abandon-inherited-log` now forks it, as it did for later ones.
`status` names the replacement, and does not compare the roles with those of a replaced history.

**Tests.** `TestCommandWithTheRecordOfAnInterruptedPromotionRefusesAReplacedRegion`, `TestRecoveryEndsTheRefusalOfAForkThatNeverBegan`,
`TestStatusBesideTheRecordDoesNotAdviseTheRolesOfAReplacedRegion`.

**Cost.** If the requested fork never begins, processes that start beside the record refuse the cluster until `recover` has finished. If that
begins no history, they need a restart. That includes one that starts during a request which the initiator refuses.
