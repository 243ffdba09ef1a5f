# 8611: After two forks, a subscription's error named an offset beyond its position

**Found by** a model-run check of the promises. The comparison of 8201 caused it.

**Effect.** A subscription had read ops that a promoted region lacked. That region was lost, and the first one promoted back. The subscription failed with an offset
after the second fork, and a consumer that resumed there missed about 1,400 ops. Its own offset was valid.

**Cause.** The failed comparison with the first fork renewed the errors from the second one, which the subscription had not tried to follow.

**Fix.** It tries that after a failed comparison.

**Test.** `TestSubscriptionFollowsAForkThatBeginsDuringAComparison`.

The sink shares that code, but never resumes at the offset of an error. In 8 runs on real processes, the promoted region was lost 0 to 1.5 s after its promotion. The running sink continued in 6, and in 2
stopped at the first fork and continued at its restart, each time with every change once (`TestSinkThatHasStoppedAtAForkContinuesInTheNextOne`). One that had accepted the first fork skipped changes ([9100](9100-snapshot-at-the-restore.md)).

**Cost.** Such a subscription still waits for its timeout once.
