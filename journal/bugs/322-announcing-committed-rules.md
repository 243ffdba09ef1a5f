# 322: Gateways learn only of committed rules

Simulator seed 10218522 on 87295e2 answered a keyed request with `malformed`. Ops 34 to 36 of view 5 had rules version 2 and were
never committed, and view 6 continued with version 1. The primary had already sent its logged time to the gateways, which is their
signal to accept sales channels and to set deadlines. A channel then failed its whole pack, with the requests of other clients.
A replica that was reverted to 2924e55 in that state would have refused every pack, because of its deadline.

| Option | Fault |
| --- | --- |
| The gateway forgets the time when a new primary reports none | Packs that are built already keep their channels and deadlines. |
| The executor fails only the batch | Release 2924e55 fails the pack, so the states would diverge. |
| **A replica reports the time once a prepare of version 2 is committed** | Chosen. Every later committed prepare descends from that one. |

`TestGatewaysIgnoreRulesThatAViewChangeDiscards` scripts the case, and got `malformed` before the change.
