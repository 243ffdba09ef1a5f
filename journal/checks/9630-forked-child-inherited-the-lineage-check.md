# 9630: A forked Python process did not follow a restore for 60 s (R2)

Found by a model-run test of the fix of 9590, which caused it.

**Cause.** A child that was forked during a check of the lineage inherited its state without its thread, and waited for its deadline.

**Fix.** The check records its process ID. Another process treats it as ended, and starts its own with full probes.

**Test.** `test_forked_child_starts_its_own_check`.
