# Health from a probe

## Problem

`status` and `/readyz` derived health from protocol state: a primary in normal status, voters, a gateway that hears it. None of that says that a write is answered. After a restart of all replicas the view change ends in under a second, but no result exists before the replay ends. With 6,000 expensive requests in the log, the release reported `healthy` at applied op 47 of 507, and `/readyz` was 200 at op 37. `IsCatchingUp` compares a replica with its peers, so it is false when all are equally far behind.

## Options

| Option | Result |
| --- | --- |
| Compare the applied op with the commit op | Fixes the one case. A stalled executor, or a gateway whose packs are lost, stays healthy while the cluster is idle. |
| `status` opens a client session on each gateway | Needs a role that may write, a session slot and the client port, which the firewall in the deployment guide closes to operators. It does nothing for `/readyz`. |
| Each node probes in the background | An idle cluster writes for ever: 50 gateways at one 4 KiB record per second are up to 17 GB a day, which displaces retained changes. The answer is also up to one period old. |
| **Each node probes when it is asked** | Chosen. The probe of `status` starts after the call, so `healthy` is a statement about that moment. |

The probe is a close of session 0, which the gateway already used as a batch without effect. A lookup would have counted as `show_not_found` in `results_total`. Every gateway loop sends one, since each has its own queue and links. `/readyz` needs no credential, so it and `/metrics` share one probe per second.

A probe that times out does not by itself make a node unready. Under overload every gateway's probe is late, and a load balancer would remove all of them at the peak. So `/readyz` follows "some result arrived during the probe", and `status` reports the late probe as `degraded`.

## What nearly went wrong

The primary used to hand over only if it received no pack at all. Probes from its own embedded gateway would have suppressed that for any monitored cluster. The rule was replaced by forwarding at the same time.

## Further cases

- A gateway at its connection limit refuses new clients and was `healthy`. Two tests waited for `healthy` in that state; they now require that the limit is the only problem. The first version compared all clients with the descriptor limit, which would have called a gateway with 20,000 datagram clients full; TCP, HTTP and datagram connections are now three pools.
- A node that could not reload a file only logged it, and its next start would fail.
- Every critical alert needed a metric of a running node. `PacklogOutage` uses `up` and `absent`. `PacklogNoGateway` covers a cluster whose replicas are ready while no standalone gateway is.
- The page computed its request rate from executed batches, which include the replay. It now counts replies, and dims its data when the serving node stops answering.
- The admin listener started after the checkpoint was loaded, so a liveness check could kill a starting replica for ever.

## Limits

The probe starts inside the node, so it does not test the network between applications and gateways. `status` warns at 90% of a table; one request that needs more than the remaining 10% is refused while the cluster is `healthy`.

## Tests

`TestHealthWaitsForTheReplayAfterARestartOfAllReplicas`, `TestStatusReportsATableBeforeItRefusesWrites`, `TestStatusReportsAFailingArchive`, `TestStatusReportsAStoppedConsumer`, `TestLivenessCheckSucceedsWhileTheDataDirectoryLoads`, `TestEvaluationOfFourReplicas`, `TestEveryAlertHasARunbookAndATest`, `deploy/alerts_test.yml`. The promise checker requires `unavailable` in every outage that it records.
