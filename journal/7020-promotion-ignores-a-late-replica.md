# 7020: A promotion ignores a replica that has missed its survey (open)

Found by a model-run check of the promises.

**Effect.** One replica of the region was down, and another restarted just as `recover --promote-region` began. The two served within seconds, but the command
exited with 3 after 30 s, and left the earlier voters in the cluster file. Nothing was lost.

**Cause.** `WaitForPromotedMembership` polls only the replicas that have answered the first survey.

**Fix.** None was attempted. It could poll every replica of the region, concurrently, since a dead one takes a whole timeout.

**Test.** `TestKnownBugPromotionIgnoresAReplicaThatHasMissedItsSurvey`.
