# 6029: A publication of all tables blocked snapshots and new histories (FLD4)

Found by a model-run test of cases from public bug reports.

**Effect.** The sink retried without end.

**Cause.** PostgreSQL deletes no row of a published table without a replica identity.

**Fix.** The three tables without a key get `REPLICA IDENTITY FULL`, also in an existing schema. At first that statement waited for its lock without a
limit, and a model-run test of the fix showed that one long reader then blocked every query. It now waits 100 ms, once a second.

**Tests.** `TestTablesOfTheLastReleaseAcceptDeletionsBesideAPublication`, `TestUpgradeOfTheTablesDoesNotQueueBehindAReader`.

**Cost.** The first start of 0.6 must own the tables, and waits until no transaction uses them.
