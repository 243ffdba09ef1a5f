# 6010: New rules started while a learner was silent (L3)

Found by a model-run test of the library.

**Effect.** A pause of 1 s of a learner with the old build started the new rules. The learner exited, and no replica could be reverted.

**Cause.** Only a silent voter blocked the change. **Fix.** Every silent member does. Its last announcement would not suffice, since it may be reverting.

**Test.** `TestRulesWaitForASilentLearner`. **Cost.** A learner that is gone for good must be removed before an upgrade completes.
