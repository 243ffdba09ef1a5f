# A graceful stop failed HTTP requests on persistent connections (partly open)

**Found by** a model-run check of clients' requests against the promises.

**Symptom.** In 16 graceful stops of a gateway with 40 callers, 55 holds got EOF or a reset; none had applied. The guide
to rolling restarts promises that no request fails. Release 2c04144 has the same bug.

**Cause.** `Server.Drain` called `http.Server.Shutdown` at once. That closes each connection that is between two
requests, although its next request may be in transit. Most HTTP clients do not resend a POST.

**Fix.** The node first closes its listening socket, and for up to 1 s answers each request with `Connection: close`.
`SetKeepAlivesEnabled(false)` is no substitute, because it also closes idle connections.

**Cost.** A stop takes 1 s longer while an idle HTTP connection or a stream is open.

**Test.** `TestDrainAnswersARequestOnAPersistentConnection` fails without the fix, also for a connection that is served
from the response cache.

## Why it stays open

In HTTP/1.1 a server can announce a close only in a response. So a node must close a connection that stays idle, and a
request can cross that close (`TestKnownBugDrainFailsARequestThatCrossesTheCloseOfAnIdleConnection`). A longer wait only
moves that moment.
