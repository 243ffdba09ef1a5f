# An abandoned import overwrote later writes (N-rules-1)

**Found by** a model-run test of the fixes of ticketing and HTTP.

**Symptom.** A caller gave an import up and set a pool's capacity. Up to 81 s later the import replaced it.

**Cause.** [6403](6403-half-closed-import.md) detached the import from its connection, because a close and a half-close both arrive as a FIN.

**Fix.** Before each batch the import reads the socket's state. After a FIN it sends `100 Continue` and waits: a closed socket answers with a
reset, and a half-closed one with an acknowledgement, which counts for a second. Cancelling a context from a watcher was rejected, because
batches would go on during the probe's round trip.

**Tests.** `TestImportSubmitsNothingAfterItsCallerHasClosed`, `TestImportCompletesOnAHalfClosedConnection`.

**Cost.** One system call per batch. HTTP/1.0 has no interim response, so a half-close there stops the import again, now with 503
(`TestKnownBugHalfCloseAbortsAnImportOverHTTP10`). As in 0.5, an import takes no fence: submitted batches still apply, and it goes on
if the close never reaches the node.
[6072](6072-abandoned-import-behind-a-proxy.md) has removed the probe.
