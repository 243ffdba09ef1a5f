# 8600: The sink stayed at a standby of PostgreSQL

**Found by** a model-run test of the sink.

**Effect.** With two hosts in its URL, of which the first had returned as a standby, the sink stored nothing, and a restarted one exited.

**Cause.** It took the first host that accepted a connection, unless the URL had `target_session_attrs`.

**Fix.** It always skips read-only servers, since it can use none.

**Test.** `TestReadOnlyFirstHostIsSkipped`.

**Cost.** One more query per connection.
