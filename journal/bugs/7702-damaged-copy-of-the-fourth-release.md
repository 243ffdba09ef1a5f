# 7702: After the upgrade from 0.4, a copy of a damaged state outvoted the intact replica

**Found by** a model-run test of the leads, on real processes.

**Effect.** On 0.4, one bit of a customer ID flipped in replica 0 while replica 2 was down. Replica 1 stopped, and replica 2 installed the checkpoint of replica 0.
All three then started with this build. Replica 1 exited as outvoted, and the cluster served the wrong customer, in 3 of 3 runs. With 0.4 in its place, no request was answered
in 2 of 3 runs; the third served, and its answer was not checked.

**Cause.** Version 0.4 marks such a checkpoint `IsUnconfirmedCopy`, and counts it for no majority. Later versions ignored that mark, since they store only confirmed checkpoints.

The upgrade guide excluded a reported mismatch. But once replicas 0 and 2 had restarted on 0.4, `status` reported only the absent replica. The guide now requires a healthy cluster.

**Fix.** The mark is read, stored and sent again, in the bits of 0.4. This build also sets it when it installs a checkpoint from before rules version 4, which nothing has confirmed either.
A marked replica counts for the results and the state hash only if every other voter agrees or is marked too. That is stricter than 0.4, which counted its results while it saw no mismatch, and so
could serve before the intact replica had started. The mark ends when a majority has the replica's hash, for which the primary logs a checkpoint, or by `trust-state`.
`HasUnagreedResults` needs no counterpart, since the results of such a checkpoint already count as agreed only up to the recorded digest.

In the case above no replica is outvoted, and `status` reports no agreeing majority. A forced quorum with the intact disk then serves the right customer.

**Test.** `TestCopyOfADamagedStateOutvotesNoReplicaAfterTheFourthRelease`, on real processes. `TestConfirmedCopyCompletesAMajorityUnderRulesVersion3` covers the end of the mark.

**Cost.** Before rules version 4, a source and its copy wait for the third voter. Version 0.5 still ignores the mark.

**Limit.** If 0.4 has recycled the ops that the intact replica lacks, that replica can only copy the damaged state, and the cluster is healthy with it. The test once reached that case on a busy machine,
because the gateway resent the rest of an import. It now stops the gateway first, and `TestKnownBugIntactReplicaCopiesADamagedStateOfTheFourthRelease` recycles those ops on purpose.
No upgrade can detect that case: the intact replica shares no checkpoint with the others.
