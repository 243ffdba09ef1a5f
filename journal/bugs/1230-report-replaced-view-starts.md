# 1230: The results report replaced the view starts of a heartbeat

**Found.** A model-run check of the result agreement (793). In a library cluster, after trust in an old disk, the only replica
with an acknowledged deposit returned and fetched a checkpoint instead of exiting. The fix of 507 worked only for ticketing.

**Cause.** Both fixes used the body of the heartbeat, and `attachReport` overwrote it. Ticketing parsed view starts as reports.

**Fix.** The report follows the view starts, and the length of the body shows whether there is one.

**Test.** `TestHeartbeatHasBothViewStartsAndResultsReport`. In both reruns the replica exits as diverged.
