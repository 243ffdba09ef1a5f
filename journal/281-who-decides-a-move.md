# 281: Clients decide on a move, not the cluster

## Problem

A probe costs two packets per client exactly when something is slow. The primary sees every gateway's packs, so it could name a slow
gateway, and the other gateways could tell their standby clients to move. A client would act alone only after a long silence.

## Comparison

The second design was built only in the fleet model of [journal 280](280-client-policy.md), without the delay or the cost of its messages between
nodes: `go test ./internal/clientcore -v -cluster-decides`. A gateway is suspected when its last request is 30 ms older than that of another, and
clients probe after 500 ms.

| | Clients decide | The cluster decides |
| --- | --- | --- |
| One gateway pauses: p99.9; extra packets | 47 ms; 2.9% | 36 ms; 1.5% |
| A zone fails with the primary: longest wait | 253 ms | 102 ms |
| The link stalls for 0.5 s: time until normal | 1.96 s | 1.71 s |
| Both gateways | 1.96 s | 1.99 s |
| The replicas | 1.06 s | over 3.5 s |
| Both gateways stutter: p99 | 295 ms | 4,602 ms |
| One gateway's replies are delayed by 200 ms: p99 from 2 s | 2.5 ms | 203 ms |

## Decision

Clients decide. The cluster is faster where its suspicion is right, but it moves all clients of a gateway at once, also the idle ones, so a wrong
suspicion overloads the next gateway. After the stall of the replicas, the burst of replies was enough to cause one. A damping rule would probably repair
those two rows; none was tried. No rule repairs the last: the primary does not see the path between a gateway and its clients, so clients would need their
own probes as well, and the system would have both mechanisms.
