# 6041: Four silent learners made every list fail (M10)

Found by a model-run test of the members.

**Effect.** No voter was asked within the 10 s of a request.

**Cause.** A read started at a learner every 10 s, and then continued in the order of the indexes, at 3 s per learner.

**Fix.** At most one learner precedes the voters. One whose call has timed out goes last until a probe in the background reaches it.

**Tests.** `TestAtMostOneLearnerPrecedesTheVotersAndNoSilentOne`.

**Cost.** The read that finds a learner silent still waits for it once.
