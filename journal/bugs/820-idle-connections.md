# 820: Idle connections blocked the admin, HTTP and peer listeners

A model-run test kept 600 idle connections on each admin port, and `status` failed for 10 s. The other two listeners were found by reading.

**Cause.** The HTTP servers gave a slot to whoever connected first. The peer listener evicted its oldest connection, also in the middle of a handshake.

**Fix.** At the limit a new connection replaces the oldest that has sent no authenticated request. That one must be 500 ms old, counting its time in the listen backlog, so that a burst of callers does not evict itself. The peer listener prefers a connection without input.

**Cost.** At the limit, a caller that needs more than 500 ms for its first request can be evicted. A flood of new connections still overloads a listener.

**Tests.** `TestIdleConnectionsDoNotBlockStatus`, `TestCallerReplacesOnlyAConnectionWithoutACredential` and `TestIdleConnectionsDoNotEvictTheHandshakeOfAPeer` fail without the fix. In a rerun of the case `status` answered.
