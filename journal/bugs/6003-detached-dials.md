# 6003: Calls to a silent node leaked sockets (X3, L5, L7)

Found by model-run tests of the limits and of the library.

**Effect.** While one replica was paused, each subscription leaked a socket per second. A healthy replica that served HTTP streams ran out of descriptors
and exited, which stopped the cluster. In `client.HTTPClient` the leaked handshakes kept all 32 slots of an address for ever.

**Cause.** `net/http` continues a dial and its handshake after the request has ended, and three of four transports set no timeout for either.
The storage took `EMFILE` for a failure of the disk.

**Fix.** `httptransport` builds every transport to a node. It ends a dial and its handshake when their request fails, and after a timeout in any case,
and enables keep-alive probes. Timeouts alone would still have kept several sockets per subscription. A dial whose request succeeds on another connection
continues, since the pool needs it. The storage waits up to a minute for a descriptor. Treating `EMFILE` as a full disk was rejected: that releases checkpoints.

The S3 client keeps its own transport, for the proxy settings of the environment.

**Tests.** `TestFailedRequestReleasesItsConnection`, `TestFailedRequestEndsItsDial`, `TestCallsWaitForADescriptor`.

**Cost.** `HTTPClient` closes a connection after 15 idle seconds.
