# 672: `status` advised a restart that a replica refuses

Found by a model-run test of the operator's tools. After an edit of `[limits]` it was healthy, and asked for a restart,
which then failed.

**Cause.** The reload of the cluster file did not check the values that are fixed.

**Fix.** It refuses other `[limits]` or another application, so `status` is degraded and says to restore them.

**Cost.** Changed addresses in such a file are not reloaded.

**Test.** `TestStatusReportsChangedLimitsAsAProblem`. In a rerun on real processes `status` was degraded.
