# 8905: A Python subscription was refused because of its own discovery (TR9)

Found by a model-run test of the clients.

**Effect.** With `--max-connections 1`, `subscribe` failed after 30 s with `limit_exceeded`.

**Cause.** The stream opened a connection while that of the discovery was idle in the pool. Java did the same. Both, and `AsyncClient`, also kept the connection of a later read of the list.

**Fix.** The stream takes a pooled connection, and a read of the list during a stream closes its own.

**Test.** `TestSubscriptionKeepsOneConnection`.

**Cost.** A pooled connection that the node has closed costs the subscription one attempt (9401).
