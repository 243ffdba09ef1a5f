# 6507: A gateway that reached no admin address (D3, X4)

**Found by** model-run tests with a firewall rule. A joined gateway sold for a revoked token while `revoke` said "4 of 4 nodes". A listed
one failed every map and list while `status` was healthy.

**Cause.** The registry and the registration both travel over admin addresses, and their errors were discarded. After 5 s the replicas forgot
the joined gateway, so nothing could name it.

**Fix.** A joined gateway has a lease of those 5 s from each exchange. Without it, it is not ready, closes its clients and answers 503. A
listed gateway keeps selling, because the commands name it. Both report how long they have reached a primary but no admin address, which is
a problem of `status`, a metric, an alert and a log line.

**Not built.** A digest of the registry on the gateway link needs a link version, and the gateway could still not fetch what it lacks.

**Test.** `TestGatewayThatReachesNoAdminAddressStops`. 7003 stops a listed gateway too.

**Cost.** A joined gateway stops selling while it reaches no admin address, and for up to 250 ms after a pause of over 5 s.
