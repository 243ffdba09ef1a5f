# M7: joined gateways exited when a fork began to serve

**Found by** a model-run test of members and regions.

**Symptom.** After a promotion whose standbys needed seconds to restart, 2 of 4 gateways with `--join` exited with "no replica has sent the
registry".

**Cause.** A fork restarts gateways and replicas at the same moment. The gateway discarded its registry, asked each replica for it once, and
took a 503 or a refused connection for fatal.

**Fix.** The registry and its lease outlast the restart, so only the first start needs an answer. The gateway also keeps the revocations that
had not reached the promoted region.

**Test.** `TestJoinedGatewayRestartsAtAForkWithoutAReplica`.

**Cost.** None.
