# 6215: The prune of an abandoned branch gave up the present history (N-operator-1)

**Found by** a model-run test of the operator's tools. `prune-archive --earlier-history` raised the running cluster's first op to that of a checkpoint which a restore had abandoned, and `tail` omitted 2,002 sales.

**Cause.** The commit took the backup's op number without its history. **Fix.** For an ended history it never passes that history's end.

**Test.** `TestPruneOfAnAbandonedBranchCommitsNoLaterFirstOp`. **Cost.** None.
