# 6204: A prune during an upgrade skipped its checks (U1)

**Found by** a model-run test of the upgrade. While one replica ran 0.4, `prune-archive` deleted the events of another cluster.

**Cause.** "The catalog has not started" counted as a passed check. **Fix.** The command refuses, and names the upgrade and `--offline`.

**Test.** `TestPruneIsRefusedWithoutACatalog`. **Cost.** No checked prune before rules version 4.
