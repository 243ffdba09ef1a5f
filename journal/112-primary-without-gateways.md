# 112: A primary that its peers reach and its gateways do not

The replicas saw no failure, so that primary kept its role and no client was served (entry 096).

| Option | Verdict |
| --- | --- |
| Compare the replicas' counts of gateway links | A link that is cut stays open on the replica until TCP gives up, and every replica has its own embedded gateway. Not built. |
| Gateways ping every replica, and the one that most of them reach leads | It also helps if only some gateways are cut off, but one gateway's fault then interrupts a cluster that serves. Not built. |
| Backups forward packs | A second data path for a rare fault. Not built. |
| **A gateway reports its outage to the backups; a primary that receives no pack for 2 s meanwhile hands over** | Chosen: an empty frame and a flag, both absent without a fault. |

`TestPrimaryThatNoGatewayReachesHandsOver` covers each direction of the cut, and a tenth of the simulator's seeds end with it.

Two cases stay. A primary that still receives packs, if only from an embedded gateway, keeps its role, and clients have to
move to such a gateway. An idle cluster in which every possible primary is cut off from some gateway changes its view every
2 to 3 s until a pack arrives.

One gateway sufficed for that, so [entry 114](checks/114-generations-review.md) bounds it.
