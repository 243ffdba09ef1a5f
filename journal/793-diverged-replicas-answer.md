# 793: Diverged replicas served their feed (partly open)

**Found.** A model-run test of requests: replicas without an agreeing majority served changes, and a diverged primary
acknowledged values that the majority gave out again.

**Cause.** Only prepares and state reads checked the comparison of the state hashes.

**Fix.** A stream of changes fails at its start and at each write while the replica may not answer. State reads that are
in progress fail too. The cost is that consumers cannot read the changes from before the divergence until it is
resolved.

**Test.** `TestDivergedReplicasServeNoChanges`.
In the rerun all feeds answer 503, but the diverged primary still gave out 7 of 1,287 values twice.

## A result was acknowledged before any comparison

**Fix.** Each heartbeat has the sender's last executed op and its digest of all results, and a replica sends one at once
when that digest changes. Results, state reads and changes wait until a majority has reported this replica's digest. After
a difference the primary requests a checkpoint, whose comparison outvotes the minority. The check starts with rules version
3, because 2c04144 sends no digest.

**Cost.** A request waits for a second round trip and for the execution on a majority, so a backup that the majority needs
must have caught up with its execution. Each group of prepares adds up to one heartbeat from each replica to each other
one, and one more from the primary.

**Tests.** `TestNoResultIsAcknowledgedBeforeAMajorityAgrees`, `TestClientGetsTheResultOfTheMajority`.
In the rerun no value of 112 was given out twice, and replicas with random results acknowledged no write.

## Why it stays open

Ticketing has no digest, so a primary with damaged memory still answers until the next checkpoint
(`TestKnownBugTicketingResultIsAcknowledgedBeforeAMajorityAgrees`).

An attempt gave it the same digest from rules version 3. `on_sale` had no violation, and in the one pair of runs that was
not overloaded p50 rose from 2.98 to 3.32 ms, with p99 at 7.15 and 6.86 ms. But the fault test
`TestFailoverSkipsABackupWhoseExecutionLagsByFewBytes` failed: with the primary dead and one backup's execution stalled for
20 s, it requires a result within 200 ms. Only one replica can have computed that result, so no check by a majority can
pass that test, and the attempt was not kept.

Left to try: wait for a backup's digest only while a majority executes promptly. That covers damage without a second fault.
