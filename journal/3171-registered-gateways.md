# 3171: Gateways that register themselves

**Problem.** Adding a gateway needed the authority's key and an edit on every node, and a stopped one left the cluster degraded. Nothing could autoscale.

| Option | Verdict |
| --- | --- |
| Registrations as system ops in the log | Rejected. Liveness is no durable fact: it would need logged heartbeats or expiries, and a majority to add capacity. |
| Derive the list from the gateways' links | Rejected. It changes the link format, and a gateway without a cluster file needs a call before its first link anyway. |
| Each gateway announces itself to every replica once a second, and takes the union of their answers | Chosen. Replicas store nothing, and the restart of one shortens no gateway's list. An unchanged answer is only a hash. |

A joined gateway takes the cluster file that most responsive replicas have, and feeds it through the same reload as a file on disk.
It stores no registry, so it does not serve before a replica has sent the revocations.

Its name is a hash of its client address, with nine digits. That keeps `NodeID` and the check of `Packlog-Target` unchanged. A replica refuses the second of two addresses with one name.

A client takes a list without the address that it dialed for that of a load balancer. So a gateway always lists itself, and registered gateways extend the list of replicas instead of replacing it.

Clients gave a share of their sessions only to an address that they had never seen. An autoscaler reuses addresses, so a gateway that returns now counts as new.
