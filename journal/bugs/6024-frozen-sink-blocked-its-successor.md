# 6024: A sink that froze inside a snapshot blocked its successor (F6)

Found by a model-run test of the feed and the sink.

**Effect.** The successor waited for the row locks of `snapshot_seats` without a limit or a message.

**Cause.** No timeout of PostgreSQL covers a COPY that waits for its client.

**Fix.** Before a snapshot, the owner terminates the other connections that write to that table.

**Tests.** `TestSnapshotEndsTheCopyOfAFrozenSink`.

**Cost.** Sinks that replace each other need the same role, or `pg_signal_backend`.
