# 7003: A node of the cluster file accepted a revoked token (K58, partly open)

Found by a model-run audit. 6507 and 6513 have the earlier steps.

**Effect.** A node that reached the primary's peer address, but no admin address, sold for a revoked token unless the operator reached it.

**Fix.** With TLS, a standalone gateway stops serving once it has had a primary, but no answer of an admin address, for 5 s. Only an answer ends that.
The lease of a joined gateway would also have closed all clients in every outage of over 5 s.

**Failed attempt: the same for replicas.** With a lease on each replica, the remaining test passed. But one firewall rule for the admin port
then made the whole cluster unavailable (`TestGatewayThatReachesNoAdminAddressStops`), and no replica became ready beside replicas of 0.4.
A lease also proves nothing there: a revocation needs no majority, so the peer that renews it may lack the revocation too. A replica stays named by `revoke` and `status`.

**Tests.** `TestGatewayThatReachesNoAdminAddressStops`, `TestKnownBugReplicaWithoutAnAdminPathAcceptsARevokedToken`.

**Cost.** A gateway without that path stops selling, and its clients move to other nodes.

**Open.** A model-run test of the fix showed that a gateway which reaches only such a replica keeps selling too, and that no command names it if it has joined.
The expected-to-fail test has that gateway. Counting only the answers of a majority was still to try; 8501 has the fix.
