# 503: A second bootstrap under one cluster ID

**Found by** a model-run test of recovery. All machines rebooted without their volumes, and `bootstrap` ran beside a copy of the
cluster file without `bootstrapped-CLUSTER_ID`. A restored cluster never had that file. A sold seat was sold again.

**Cause.** The only durable trace of a history was on the one machine that had run the first bootstrap.

**Fix.** Every replica writes `joined-CLUSTER_ID` outside its data directory once it has a history, also after an upgrade or a
restore. Any one such file refuses a bootstrap. `restore` writes the operator's record too.

**Test.** `TestSecondBootstrapIsRefusedByTheRecordOfAReplica` failed before. Both cases pass on real processes.

## Why it stays open

| Run | Required outcome |
| --- | --- |
| `init` writes a cluster file. Copies of it start empty replicas on new machines, and `bootstrap` runs beside another copy. | A history begins. |
| The same, but in between other copies have run a cluster whose machines, archives and gateways are all gone. | It is refused. |

The copies predate the first history, so every input is the same in both runs. `TestKnownBugBootstrapWithoutAnyTraceBeginsASecondHistory` shows it.
