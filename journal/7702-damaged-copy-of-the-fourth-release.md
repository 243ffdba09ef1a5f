# 7702: After the upgrade from 0.4, a copy of a damaged state outvotes the intact replica (open)

**Found by** a model-run test of the leads, on real processes.

**Effect.** On 0.4, one bit of a customer ID flipped in replica 0 while replica 2 was down. Replica 1 stopped, and replica 2 installed the checkpoint of replica 0.
All three then started with this build. Replica 1 exited as outvoted, and the cluster served the wrong customer, in 3 of 3 runs. With 0.4 in its place, no request was answered
in 2 of 3 runs; the third served, and its answer was not checked.

**Cause.** Version 0.4 marks such a checkpoint `IsUnconfirmedCopy`, and counts it for no majority. Later versions ignore that mark, since they store only confirmed checkpoints.

The upgrade guide excluded a reported mismatch. But once replicas 0 and 2 had restarted on 0.4, `status` reported only the absent replica. The guide now requires a healthy cluster.

**No fix was attempted.** A marked checkpoint could stay out of the comparison until the log confirms one. Refusing it at the start would also refuse each healthy replica that has just had a state transfer.
`HasUnagreedResults` is dropped in the same way.

**Test.** `TestKnownBugCopyOfADamagedStateOutvotesAReplicaAfterTheFourthRelease`.
