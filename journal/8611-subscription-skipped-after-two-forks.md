# 8611: After two forks, a subscription's error named an offset beyond its position

**Found by** a model-run check of the promises. The comparison of 8201 caused it.

**Effect.** A subscription had read ops that a promoted region lacked. That region was lost, and the first one promoted back. The subscription failed with an offset
after the second fork, and a consumer that resumed there missed about 1,400 ops. Its own offset was valid.

**Cause.** The failed comparison with the first fork renewed the errors from the second one, which the subscription had not tried to follow.

**Fix.** It tries that after a failed comparison.

**Test.** `TestSubscriptionFollowsAForkThatBeginsDuringAComparison`.

**Cost.** Such a subscription still waits for its timeout once.
