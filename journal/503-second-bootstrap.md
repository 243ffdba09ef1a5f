# 503: A second bootstrap under one cluster ID

**Found by** a model-run test of recovery. All machines rebooted without their volumes, and `bootstrap` ran beside a copy of the
cluster file without `bootstrapped-CLUSTER_ID`. A restored cluster never had that file. A sold seat was sold again.

**Cause.** The only durable trace of a history was on the one machine that had run the first bootstrap.

**Fix.** Every replica writes `joined-CLUSTER_ID` outside its data directory once it has a history, also after an upgrade or a
restore. Any one such file refuses a bootstrap. `restore` writes the operator's record too.

**Test.** `TestSecondBootstrapIsRefusedByTheRecordOfAReplica` failed before. Both cases pass on real processes.

**Open.** If every machine is replaced and the operator's record is gone too, all inputs equal those of a new cluster, so no
rule can refuse the bootstrap: `TestKnownBugBootstrapWithoutAnyTraceBeginsASecondHistory`.
