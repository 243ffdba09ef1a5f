# 618: Earlier releases left no record (open)

A model-written review of release 2c04144 found it. A sale that ended under 2d8a5a7 can apply again, and a show ID that
2924e55 deleted is accepted again.

**Cause.** Those releases stored nothing.

**Fix.** None is possible. In their state, such a reservation or show equals one that never existed, so a rule that refuses
it refuses every new ID. The log cannot supply the record: replicas retain different parts of it, and a checkpoint or a
backup has none.

**Evidence.** `TestKnownBugSaleThatEndedUnderRulesVersion0AppliesAgain` and
`TestKnownBugShowDeletedUnderRulesVersion1IsCreatedAgain` show it.
