# 1408: A subscription delivered nothing while its backup caught up

**Found by** a model-run test of the change feed. A backup fetched 500 MB of log. Half of the new subscriptions chose it, and got an
acknowledged change after 20 to 24 s instead of 0.2 s.

**Cause.** A replica whose op advanced counted as healthy, however far it lagged.

**Fix.** A subscription leaves a replica that lacks an op which another had at the previous poll, unless that replica has reached
the subscription's position.

**Cost.** A current consumer moves to the primary if all backups lag by more than a second.

**Test.** `TestSubscriptionLeavesAReplicaThatCatchesUp` fails without the fix.
