# 797: A query that panicked ended replicas

**Found.** A model-run test of requests: one index out of range ended 2 of 3 replicas.

**Cause.** The callback of `ReadState` ran on the apply worker without a `recover`.

**Fix.** The panic is logged with its stack, and becomes the error of the query. A read changes no state, so nothing
needs undoing. The node still tries each replica once.

**Test.** `TestPanicOfAStateReadFailsOnlyItsQuery`. The rerun passes.
