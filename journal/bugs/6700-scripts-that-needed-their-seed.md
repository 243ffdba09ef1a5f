# 6700: Three scripts passed only with their seed

A model-run audit found them (I6). `-seed N` now sets the seed of every scripted test of the simulator.

| Test | Cause | Change |
| --- | --- | --- |
| `TestLoneRequestIsPreparedAtOnce`, 4 of 10 seeds | The test was wrong. A seed may put the client on another core of the gateway, and the simulator then draws up to 0.1 ms for waking the uplink's thread. That is no timer of the product. Seed 1 never covered those cores. | The wake takes no time in this test, like its network. It has the same assertion, and 20 seeds instead of 1. |
| `TestHalfReplicatedPrepareSurvivesWholeOrNotAtAll`, 2 of 10 | The script was wrong. Its primary answers no backup for 70 ms, so they could change the view before the crash and the isolation that the case names. They then rightly dropped an uncommitted op. | Votes are dropped until the crash, and the script asserts that the view is unchanged. Its other assertions are the same. |
| `TestReplicaCatchesUpWhenRepairIsSlowerThanTheLoad`, 1 of 24 | A bug of the product. An empty replica requests ops and then claims a generation. If the claim overtook the requests, the peer ignored them as fenced, and the repair began only after its timeout of 1 s. | A peer answers a repair request of the incarnation that it knows. It still takes no state from that message. The test is unchanged. `TestRepairRequestThatItsSendersClaimOvertakesIsAnswered` |

Another seed of the last test found that the reference model took an empty group of sections for a group, under rules version 5 only.

**Cost.** None.
