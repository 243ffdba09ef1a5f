# 793: Diverged replicas served their feed (partly open)

**Found.** A model-run test of requests: replicas without an agreeing majority served changes, and a diverged primary
acknowledged values that the majority gave out again.

**Cause.** Only prepares and state reads checked the comparison of the state hashes.

**Fix.** A stream of changes fails at its start and at each write while the replica may not answer. State reads that are
in progress fail too. The cost is that consumers cannot read the changes from before the divergence until it is
resolved.

**Test.** `TestDivergedReplicasServeNoChanges`.
In the rerun all feeds answer 503, but the diverged primary still gave out 7 of 1,287 values twice.

**Open.** A result is acknowledged before any comparison. Backups execute only after the commit, so a check needs their
digests in the protocol and a second round trip for each request. It was not attempted.
`TestKnownBugResultIsAcknowledgedBeforeAMajorityAgrees`. That a checkpoint copied by a state transfer counts as
agreement (480) was neither reproduced nor changed.
