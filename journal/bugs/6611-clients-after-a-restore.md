# H3: a running client never followed a restore

**Found by** a model-run test of the HTTP clients.

**Symptom.** After a restore at the same addresses of a cluster without TLS, every Python and Java call failed with `timeout`.

**Cause.** A restore needs a new cluster ID, and the clients keep the first one. Their test had scripted a restore that keeps it.

**Fix.** `GET /v1/lineage` names the histories that a cluster continues. After `wrong_cluster`, a discovery asks every known address. The client
follows only if every listed gateway belongs to one cluster that continues the client's history, and no address answers otherwise. Until
then its calls fail with `wrong_cluster`. Forgetting the ID after a round of refusals was rejected: a rehearsal at one reused address would capture
the client while the real gateways restart. For the same reason, a client behind a proxy does not follow.

**Not fixed.** The Go and TypeScript clients of the binary protocol stop with `wrong_cluster`, which is safe. To follow, they need a frame with the
lineage, which a gateway's event loop does not have. Entry 7601 adds it.

**Test.** `TestClientFollowsOnlyARestoreThatHasReplacedEveryGateway`, `TestRestoredClusterNamesItsSourceToHTTPCallers`, and
`TestKnownBugBinaryClientStopsAtARestore`.

**Cost.** One more route.
