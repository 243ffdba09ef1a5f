# 6065: A rehearsal at the only gateway captured the HTTP clients (N-order-2, N-order-3)

Found by a model-run test of the clients' fixes.

**Effect.** The Python and Java clients followed a rehearsal that reused the address of a single standalone gateway, and never returned. They also
followed no second restore of the same backup.

**Cause.** 6611 accepted a list of one gateway, and compared a lineage only with the latest history.

**Fix.** Following needs at least two listed gateways. A client remembers the roots of all its histories. A rehearsal at the address of every gateway
is a replacement, and no client can tell the two apart.

**Tests.** `TestRehearsalAtTheOnlyGatewayCapturesNoClient`, `TestClientFollowsOnlyARestoreThatHasReplacedEveryGateway`.

**Cost.** With one gateway, a client must be restarted after a restore.
