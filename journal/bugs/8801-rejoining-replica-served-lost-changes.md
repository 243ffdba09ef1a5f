# 8801: A diverged replica served its lost changes before its state transfer (partly open)

**Found by** a model-run test of [8200](8200-uncompared-log-served-lost-changes.md) on real processes.

**Symptom.** A consumer whose offset the serving replicas had recycled got 2,100 lost events from a returning replica, in the second before its transfer.

**Cause.** The feed discards an uncompared log only at the commit of the transfer, and a subscription read any replica that had its next op.

**Fix.** A replica refuses and ends its streams while its log is too old to compare. A subscription reads no recovering replica while another one serves, which covers the time before the first heartbeat.

**Remains.** A diverged replica that has not heard from a peer cannot know it. It serves a consumer that reaches no serving replica, and any consumer if it is not recovering
(`TestKnownBugDivergedReplicaServesLostChangesUntilItReachesAPeer`, `TestKnownBugDivergedReplicaThatIsCutOffServesLostChangesBesideAMajority`). No fix was attempted: a refusal would also end the reads of a surviving minority.

**Tests.** `TestRecoveringReplicaIsReadOnlyWhileNoOtherServes`, `TestLogThatIsTooOldToCompareStaysUntilItsFilesAreKept`.

**Cost.** A consumer waits for the end of a recovery if only that replica has its next op.
