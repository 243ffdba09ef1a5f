# 6026: The sink proposed to accept a replaced history (F8)

Found by a model-run test of the feed and the sink.

**Effect.** After it had followed a promotion, an outage of the promoted region made it exit, and list valid sales as lost.

**Cause.** Each retry forgot the history, and an offset has only 4 bytes of its ID.

**Fix.** Each transaction stores the whole ID, and the sink ignores the replicas of the histories that this has replaced.

**Tests.** `TestSinkNeverReturnsToAReplacedHistory`.

**Cost.** None.
