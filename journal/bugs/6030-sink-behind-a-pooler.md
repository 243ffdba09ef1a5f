# 6030: The sink could not restart behind a pooler in transaction mode

Found by a model-run test of the feed and the sink.

**Effect.** It failed with "prepared statement already exists".

**Cause.** The driver caches prepared statements per connection.

**Fix.** The sink prepares none.

**Tests.** `TestNoStatementStaysPrepared`.

**Cost.** Two short statements are parsed per chunk.
