# 9401: A subscription tried every closed connection of its pool (CL3)

Found by a model-run test of the clients. It is a regression of 8905.

**Effect.** After 64 concurrent calls, a gateway restart of 1 s ended a Python or Java subscription with `timeout`.

**Cause.** A failed stream left the node's other idle connections in the pool. Each cost an attempt and up to 1 s of backoff.

**Fix.** A failed stream closes them, as a failed call does, and as in TypeScript.

**Test.** `TestSubscriptionAbandonsTheIdleConnectionsOfAFailedGateway`.

**Cost.** The client's next calls to that node connect again.
