# 9632: A subscription ended with `wrong_cluster` after its client had followed a restore (R3)

Found by a model-run test of the fix of 9591, in Python. Java had the same cause.

**Cause.** A subscription discarded its refusals only if the pinned cluster changed while it waited for the check itself.

**Fix.** It keeps the pinned ID beside its refusals, and compares it before each stream and after each failure.

**Test.** `TestSubscriptionDiscardsItsRefusalAfterACallHasFollowedARestore`.
