# 9591: A concurrent call got `wrong_cluster` after its client had followed a restore (TF3)

Found by a model-run test of the clients, in Java. Python had the same cause.

**Cause.** Only the call that had followed discarded its refusals. Another reported its earlier one once all other nodes had failed.

**Fix.** A call discards its refusals whenever the pinned cluster has changed.

**Test.** `TestCallDiscardsItsRefusalAfterAnotherHasFollowedARestore`.
