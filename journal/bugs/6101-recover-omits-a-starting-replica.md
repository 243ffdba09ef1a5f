# V5: `recover` omitted a replica that was still starting

**Found by** a model-run test of consensus.

**Symptom.** The replica with the latest log answered 503 while it loaded its data directory. `--trust-disk` exited with 0, and 0 of 10
acknowledged sales remained. `--promote-region` had the same code.

**Cause.** Every replica without a status counted as absent.

**Fix.** Both commands decide on one survey of all replicas of all regions. It waits 30 s for each replica that is starting or has a closed
data directory, and then refuses. It also refuses for one that fails during its start or rejects the credential. A promotion refuses while
a replica of another region reports a later log or a later history. The output names the omitted replicas.

**Tests.** `TestRecoveryWaitsForTheLogOfEachRunningReplica`, `TestRecoveryIsRefusedIfAReplicaDoesNotFinishItsStart`,
`TestPromotionIsRefusedWhileAnotherRegionHasALaterLog`.

**Cost.** A promotion takes up to 3.5 s longer if the lost region drops packets. A replica that cannot start must be stopped first.
