# 9450: One diverged replica made the serving majority exit

**Found by** a model-run test of the core on real processes.

**Symptom.** A primary's machine was restored with its memory, and served with a lagging replica. A backup with the lost ops had kept running behind a partition.
When that healed, the primary or both serving replicas exited as diverged, in about 1 of 7 attempts. The runbook then has the operator empty them.

**Cause.** `detectDivergence` took any sender in normal status with a commit in its view, and without a vote against it, as proof of a majority. A stale replica reports
that of its lost view after a pause, or once it hears the restored primary. It halted the majority if that view was the majority's, and also if it was a later one.

**Fix.** `isFromServingMajority` decides it. If both logs have committed in the sender's view, only its primary counts: a view has one primary, which has lost the earlier log.
During a state transfer a backup counts too, since its checkpoint would replace the conflicting log.
A later view does not count while the receiver and its live peers are a majority without a commit in it. That majority then starts a view that decides.

**Rejected.** Halting only for a view after the receiver's commit view leaves the case of a later lost view. It also never halts a diverged replica whose commit is
before the primary's cached log, since the primary sees no conflict and keeps its view.

**Test.** `TestDivergedReplicaInNormalStatusHaltsNoReplicaOfTheMajority`, `TestDivergedReplicaHaltsBeforeItCopiesTheStateOfABackupInItsView`.

**Cost.** If both logs have used one view, a diverged replica exits only once it hears the primary, or a later view.

**Open.** A replica that hears a stale replica of a later view, and too few of its own majority, still exits. It gets the same messages as a diverged replica
that hears one replica of the majority, which must exit (`TestKnownBugIsolatedReplicaOfTheMajorityHaltsForAStaleLaterView`).
