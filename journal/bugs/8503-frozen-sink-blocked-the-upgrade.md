# 8503: A frozen sink of 0.5 blocked the first sink of 0.6

Found by a model-run reading of 6024, and reproduced on PostgreSQL with a connection that stops inside a `COPY`.

**Effect.** The new sink waited for as long as that connection existed, and stored nothing.

**Cause.** Its first start alters four tables, which needs exclusive locks. No timeout of PostgreSQL ends a `COPY` that waits for its client, and the fix of 6024 runs later.

**Fix.** Before it alters them, the sink ends each statement of its own role that has a write lock on one, waits for its client and is older than 10 s. Readers are not touched.

**Test.** `TestUpgradeOfTheTablesEndsTheCopyOfAFrozenSink`.

**Cost.** A running sink of 0.5 whose `COPY` takes over 10 s loses that transaction once.
