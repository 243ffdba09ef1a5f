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

## Ticketing

Ticketing had no digest, so a primary with damaged memory answered until the next checkpoint.

**Failed attempt.** The same rule as above. `TestFailoverSkipsABackupWhoseExecutionLagsByFewBytes` failed: with the primary dead and
one backup's execution stalled for 20 s, it requires a result within 200 ms. Only one replica can have computed that result, so no
check by a majority can pass that test.

**Fix.** From rules version 3 its state has the digest, and results and state reads wait for a majority's. They do not wait while no
live majority has reported the results of 100 ms ago, unless a live peer has reported others. A difference starts a comparison at once.

**Cost.** The second round trip, the execution on a backup, and one stall of 100 ms when a majority falls behind. `on_sale` at 100,000
requests/s had no violation in 2 pairs of runs. Replica messages doubled, and their CPU time per request rose by 18% and 31%. That
machine was too busy to measure latency; the failed attempt had raised p50 from 2.98 to 3.32 ms, with p99 at 7.15 and 6.86 ms.

**Tests.** `TestTicketingResultWaitsForTheExecutionOfAMajority`, `TestOptionalReportIsAwaitedWhileAMajorityIsPunctual`,
`TestOptionalReportWithAnotherDigestHasNoTimeout`, `TestDifferentTicketingResultsCauseAComparison`. On separate processes, a
counter under the name `ticketing` answered 13 although its primary had computed 1013, and that replica exited.

## Why it stays open

A damaged ticketing primary still answers while a majority is 100 ms late
(`TestKnownBugTicketingResultIsAcknowledgedWhileAMajorityIsLate`), which the fault test above requires. The feed of a damaged
ticketing replica does not wait either, and is wrong until the comparison.
