# 8501: A replica without an admin path sold for a revoked token (K58, partly open)

Found by a model-run audit (7003) and the check in 7017.

**Effect.** A replica that reached its peers, but no admin address, accepted a revoked token. So did a gateway whose only admin path led to that replica.

**Cause.** Requests travel over the peer port, and revocations only over the admin port.

**Fix.** While a replica's admin address fails or is silent, each node runs the same exchange over that replica's peer port: once per second, and at a start at which no admin
address answers. So a gateway does not depend on one replica, and whoever has a path for writes has one for revocations. The exchange has a link kind of its own, which 0.5 refuses.
It renews no lease, since the replicas learn of a joined gateway only at their admin addresses.

| Option that lost | Why |
| --- | --- |
| Frames on the existing links | They need a link version, code in both kinds of dialer, and would delay heartbeats behind a large registry. |
| A gateway counts only the answers of a majority | A revocation needs no majority, so one informed replica matters, not their number. |
| Revocations in the log | `revoke` must work without a majority. |

**Open.** A replica that no informed node reaches, or a gateway that reaches only that replica, still serves its status and its stored changes to a revoked token. The lease of 7003 is the failed attempt for that.

**Tests.** `TestRevocationReachesNodesOverThePeerPort` was the expected failure. `TestKnownBugIsolatedReplicaAcceptsARevokedToken` has the rest.

**Cost.** One TLS handshake per second, node and failing admin address. A start at which no admin address answers takes up to 0.5 s longer.
