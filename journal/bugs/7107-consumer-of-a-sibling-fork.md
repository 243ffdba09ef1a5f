# 7107: A consumer of a lost region got no offset to resume at (CORE4)

**Found by** a model-run test of consensus and recovery.

**Symptom.** West was promoted and lost, and east was promoted from the first history. A consumer of west failed with an error about another
cluster or a restore.

**Cause.** A subscription compared its history only with the ancestors of the present one.

**Fix.** A running Go subscription knows its own forks, so it computes the last common op. It follows if it has read nothing after that op, and
otherwise names the next offset.

**Remains.** A saved offset does not say where its history began, and no replica of the present one knows. The error now tells the consumer to
resume after its last change with another prefix (`TestKnownBugSavedOffsetOfASiblingForkGetsNoOffsetToResumeAt`). Naming the present history's
own fork would skip changes if the lost one began earlier. `tail --archive` still needs an offset if the store has both forks.

**Tests.** `TestRunningSubscriptionLeavesASiblingForkAtTheCommonOp`, `TestErrorOfASiblingForkNamesAValidOffset`. **Cost.** None.
