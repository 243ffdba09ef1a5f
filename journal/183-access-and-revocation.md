# Access and revocation

## Monitoring read customer data

Prometheus had a `consumer` token, which reads the change feed. `monitor` reads status, metrics and the page. Adding the role was not enough: the HTTP API let every authenticated role look up seats and reservations, so it now checks the role too.

## A node that missed a revocation

| Option | Result |
| --- | --- |
| Replicate the registry through the log | Gateways hold no state, a revocation would need a majority, and a replica needs the registry before it has links. |
| **Report each node's version** | Chosen. The registry has a revision, and `status` compares a checksum with the newest copy, including the operator's own, so it also notices a file that was copied nowhere. |

Further case: a node loaded its three files as a unit. A node whose own certificate was damaged, expired or revoked kept the old registry, and with it every revoked token. A valid registry now always takes effect.

## Tokens sent to a revoked node

`/v1/cluster` passed the caller's token to every node. Checking the revocation list would have left the case in which the serving node's list is old, so it now presents its own certificate and sends no token at all. The admin listener asks for a certificate only under the name `node.packlog.internal`, so browsers show no prompt.

Commands check this machine's registry, and `--revoke-old` writes the list into the credential files, which both clients check. Fetching the list from the nodes was rejected: whoever can redirect a client's traffic can also block that call, and an unsigned list would let the stolen node revoke the others.

## `packlog dev`

| Option | Result |
| --- | --- |
| TLS by default | Every curl command, both examples and the browser need extra steps. |
| A token without TLS | The clients refuse that on purpose, and every command changes too. |
| Unix sockets | Browsers and both clients lack them. |
| **Ask the kernel who owns the other socket** | Chosen: `owner_only`, one `sock_diag` query per connection on all four listeners. No command changes. |

The kernel reports a socket that is already closed with user 0 and inode 0. A check of the user alone would let anybody who writes and closes at once into a cluster that root runs, so the inode is checked too. The setting is in the cluster file, so a node that is restarted by hand keeps it.

## Name constraints

The authority permits `node.packlog.internal` and the hosts known at `init`. One name outside the constraints invalidates a whole certificate, so a replacement machine at a new address would have been refused by every client. Its certificate therefore omits that host, which only browsers and HTTP callers need, and `renew` says so. A type of name without a constraint is unrestricted, so a cluster of host names excludes all IP addresses. `init --permit-hosts` plans ahead, and `credentials replace-authority` gives a running cluster, also one of the first release, a new authority.

## Tests

`TestMonitorReadsNoCustomerData`, `TestStatusNamesTheNodesThatAcceptARevokedCredential`, `TestRevocationTakesEffectOnANodeWithAnUnusableCertificate`, `TestNoTokenIsSentToANodeWithARevokedCertificate`, `TestDevAnswersOnlyItsOwnUser`, `TestOnlyAnOpenSocketOfThisUserIsAccepted`, `TestAuthorityIsValidOnlyForItsHosts`, `TestNodeOnAnotherHostGetsAValidCertificate`, `TestAuthorityIsReplacedUnderLoad`.
