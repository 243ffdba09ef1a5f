# 10201: An autovacuum blocked the upgrade of the sink's tables

**Effect.** A sink that found the tables of 0.5 stored nothing for as long as an autovacuum of `changes` ran, and its log blamed transactions.

**Cause.** Its `ALTER TABLE` had a `lock_timeout` of 100 ms. PostgreSQL cancels an autovacuum only in the deadlock check of a waiting lock request, after `deadlock_timeout`.

**Fix.** The sink first locks the tables in `SHARE UPDATE EXCLUSIVE` mode, which blocks no reader and no writer, and waits 5 s longer than `deadlock_timeout` for that.
An autovacuum against wraparound is never canceled, so the log now names the processes that hold locks.

**Test.** `TestUpgradeOfTheTablesCancelsAnAutovacuum`.
