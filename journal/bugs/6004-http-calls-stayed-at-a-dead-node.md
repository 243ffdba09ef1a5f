# 6004: Go's HTTP calls stayed at a dead node (L6)

Found by a model-run test of the library.

**Effect.** With a context of under 10 s, every `AppendWithKey` and every read of `HTTPClient` failed while one node was silent.

**Cause.** An attempt got a third of `RequestTimeout`, whatever the context's deadline, and no call remembered the failure.

**Fix.** A node gets a third of the call's real time, and at least 1 s, to accept a connection. The next call starts after the address that has
failed. The first attempt divided the wait for the response too, and a model-run test of the fix showed that every call then failed that needs over a
third of its deadline. That test also found that a redirect to https panicked the transport of [6003](6003-detached-dials.md) without a `TLSConfig`.

**Tests.** `TestKeyedAppendLeavesASilentNodeWithinTheDeadlineOfItsContext`, `TestHTTPClientLeavesASilentNodeWithinTheDeadlineOfItsContext`,
`TestHTTPClientWaitsForASlowResponseUntilTheDeadlineOfItsContext`.

**Cost.** With a short deadline, the one call that meets a node which falls silent on an open connection still fails.
