# 1062: `RunReplica` waited for its logger

**Found.** A model-run test of the library. With standard error as a full pipe, two replicas did not replace a killed
primary.

**Cause.** Only `Main` put a queue before the log. `RunReplica` and `RunGateway` called the given logger on the event loop.

**Fix.** Both pass its records through the same bounded queue and rate limit. The handler now gets an error or another
composite value as a string.

**Test.** `TestReplicasDoNotWaitForTheirLogger`. The rerun fails over.
