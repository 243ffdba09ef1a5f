# 915: A keyed append reached another cluster

Found by a model-run test of the fixes to requests and commands. With a cluster file whose ports another event log
without TLS used, `append --idempotency-key` appended there and exited with 0. Without the key it got `wrong_cluster`.

**Cause.** The keyed append of 667 uses HTTP, which carried no cluster ID.

**Fix.** `AppendWithKey` sends `Config.ClusterID` in `Packlog-Cluster`, and an event log refuses another ID. A node of
2c04144 ignores the header.

**Cost.** One optional header.

**Test.** `TestKeyedAppendRefusesAnotherCluster`. A rerun on real processes exited with 3.
