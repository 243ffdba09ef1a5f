# 811: A group of state reads had no bound

**Found.** A model-run test of the library fixes: all 30 concurrent reads of a query, of 50 ms each, ran between two
prepares.

**Cause.** The fix of 804 replaced the limit of 8 reads by a timer, and nothing set the flag that starts it.

**Fix.** The worker sets the flag.

**Test.** `TestPreparesExecuteBetweenSlowStateReads`. In the rerun at most 2 reads ran between two prepares.
