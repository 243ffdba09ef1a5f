# 6029: A publication of all tables blocked snapshots and new histories (FLD4)

Found by a model-run test of cases from public bug reports.

**Effect.** The sink retried without end.

**Cause.** PostgreSQL deletes no row of a published table without a replica identity.

**Fix.** The three tables without a key get `REPLICA IDENTITY FULL`, also in an existing schema.

**Tests.** `TestTablesOfTheLastReleaseAcceptDeletionsBesideAPublication`.

**Cost.** The first start of 0.6 locks the tables for a moment, and must own them.
