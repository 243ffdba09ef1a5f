# 6005: Replacing all voters stranded the clients (M4)

Found by a model-run test of the members.

**Effect.** After `member promote 3 4 5 --demote 0,1,2` and the removal of the old voters, no running Go or TypeScript client got a result again.

**Cause.** A demoted replica lists only the voters. A client took a list without the dialed address for that of a node behind a load balancer, and ignored it.

**Fix.** The frame already names its sender. A client is behind a proxy only if the dialed address is neither the sender's nor listed.
Listing a learner to its own clients would have repaired old clients too, but they would then stay at a standby, which the list is meant to prevent.

**Tests.** `TestListWithoutItsSenderIsLearnedUnlessAProxyIsInBetween`, and the same in `directory.test.ts`. **Cost.** None.
