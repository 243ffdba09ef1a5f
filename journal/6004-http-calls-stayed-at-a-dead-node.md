# 6004: Go's HTTP calls stayed at a dead node (L6)

Found by a model-run test of the library.

**Effect.** With a context of under 10 s, every `AppendWithKey` and every read of `HTTPClient` failed while one node was silent.

**Cause.** An attempt got a third of `RequestTimeout`, whatever the context's deadline, and no call remembered the failure.

**Fix.** The attempts divide the time that the call really has, and the next call starts after the address that has failed.

**Tests.** `TestKeyedAppendLeavesASilentNodeWithinTheDeadlineOfItsContext`, `TestHTTPClientLeavesASilentNodeWithinTheDeadlineOfItsContext`.

**Cost.** With several addresses, one node has at most half of a short deadline.
