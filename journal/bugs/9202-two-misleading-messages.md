# 9202: `status` advised a `recover` that refuses, and `verify` blamed a flag

**Found by** a model's run of the earlier scripts ([8610](../checks/8610-rerun-of-the-earlier-scripts.md)).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A replica was lost during the bootstrap. The others advised `recover --trust-disk`, which refuses without a log. | The advice did not check that a log exists. | While no connected replica has an op, it advises to start the silent ones, empty if their disks are lost. | `TestReplicaThatIsLostDuringTheBootstrapIsStartedEmpty`, and two cases in `cluster_status_test.go` |
| After a failed read of an archive, `verify` first printed that `--expect-through` needs an archive. Beside a backup, it called that corrupt for ending too early. | It checked the end among the remaining paths. | It checks the end only if it could read every path. The exit status is 1, as before. | `TestVerifyChecksNoEndWithoutAnUnreadablePath` |
