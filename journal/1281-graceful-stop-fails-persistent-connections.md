# A graceful stop fails HTTP requests on persistent connections (open)

**Found by** a model-run check of clients' requests against the promises.

**Symptom.** In 16 graceful stops of a gateway with 40 callers, 55 holds got EOF or a reset; none had applied. The guide
to rolling restarts promises that no request fails. Release 2c04144 has the same bug.

**Cause.** `Server.Drain` calls `http.Server.Shutdown` at once. That closes each connection that is between two
requests, although its next request may be in transit. Most HTTP clients do not resend a POST.

**Test.** `TestKnownBugDrainFailsARequestOnAPersistentConnection` sends a request just after the listener has closed.

## Why it stays open

No fix was attempted, for lack of time. Left to try: close the listener, answer with `Connection: close` for about 1 s,
and only then call `Shutdown`. `SetKeepAlivesEnabled(false)` is no substitute, because it also closes idle connections.
HTTP/1.1 leaves a smaller race for connections that stay idle for longer, so callers still need a retry with a key.
