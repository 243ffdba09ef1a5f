# 7020: A promotion ignored a replica that had missed its survey

Found by a model-run check of the promises.

**Effect.** One replica of the region was down, and another restarted just as `recover --promote-region` began. The two served within seconds, but the command
exited with 3 after 30 s, and left the earlier voters in the cluster file. Nothing was lost.

**Cause.** `WaitForPromotedMembership` polled only the replicas that had answered the first survey.

**Fix.** It polls every replica of the region, concurrently, since a dead one takes a whole timeout.

**Test.** `TestPromotionCountsAReplicaThatHasMissedItsSurvey`. The fixture `interruptPromotion` canceled the command at the first call of a replica
outside the fork, which presumed sequential calls. It now cancels at the first call of the second round.
