# 825: UDP bypassed owner_only

Found by the review in [196](../checks/196-transport-security-review.md). The attack itself was not reproduced.

**Cause.** `owner_only` checks the user of a TCP socket. Without TLS, another user can bind the UDP port of a killed client.

**Fix.** A node to which `owner_only` applies accepts no datagrams.

**Cost.** A client that demands UDP from `packlog dev` needs `--tls` or `--set owner_only=false`.

**Tests.** `TestOwnerOnlyClusterAcceptsNoDatagrams` fails without the fix.
