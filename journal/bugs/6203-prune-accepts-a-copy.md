# 6203: A second prune accepted a copy of the store (A7)

**Found by** a model-run test of the archive. After one prune, `prune-archive` without `--offline` deleted 390,000 events from a long-term copy.

**Cause.** The check returned early if the cluster needed no new first op, before it had compared the store.

**Fix.** The store is always compared, once, before the commit; the commit may remove a left store from the catalog. **Cost.** A store that the catalog has dropped needs `--offline`.

**Test.** `TestPruneRefusesTheBackupOfAnAbandonedBranch`, whose last assertion had expected the bug.
