# 6218: A gap in a fork's own files counted as a loss (N-operator-7)

**Found by** a model-run test of the operator's tools. A replica that had once installed a checkpoint archived its older log again after a fork. `verify` and `archive import` reported the ops between as lost, and `tail --archive` refused.

**Cause.** They judged a history's files without its parent's, and the search for the common op gave up in the gap.

**Fix.** A gap that a related history's files cover is none, and the search runs in each range that both have.

**Test.** `TestGapOfAForkIsNoneIfItsParentHasTheOps`. **Cost.** None.
