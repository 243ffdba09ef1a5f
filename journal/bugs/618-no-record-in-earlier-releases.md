# 618: Earlier releases left no record (open)

A model-written review of release 2c04144 found it. A sale that ended under 2d8a5a7 can apply again, and a show ID that
2924e55 deleted is accepted again.

**Cause.** Those releases stored nothing.

**Evidence.** `TestKnownBugSaleThatEndedUnderRulesVersion0AppliesAgain` and
`TestKnownBugShowDeletedUnderRulesVersion1IsCreatedAgain` show it.

## Why it stays open

No fix is possible. A run in which reservation A bought and returned a seat under 2d8a5a7 has the same checkpoint, byte for byte,
as one in which B did. A's purchase is a redelivery in the first and new in the second. Likewise for the deletion of show 1 or of
show 2 under 2924e55, and for a refund in a show that was deleted before the upgrade.
`TestRunsOfUnrecognizedRedeliveriesHaveEqualStates` compares all three pairs. The log cannot supply the record: replicas retain
different parts of it, so they would diverge, and a checkpoint or a backup has none.
