# 188: Backups forward packs

This replaces the hand-over of entries 112 and 114.

## Problem

A primary that no gateway reached handed over, at most once in 10 minutes, so that one faulty gateway could not change the view for ever.
The fourth cut in a cluster of three stopped service for 600 s. A gateway that was cut off alone got no service while any other sent packs.

## Options

| Option | Verdict |
| --- | --- |
| A shorter interval, or one per gateway | It trades the outage against view changes, and no primary may suit all gateways. Not built. |
| A backup proxies the gateway's connection | Small, but outside the simulator, and only one hop. Not built. |
| **Packs and results travel as peer messages along the shortest path** | Chosen. One byte of state per message gives the path, and the hand-over is deleted. |

The direct path gains one lookup in an empty map per pack and per result. A forwarded pack is copied once per hop and gets no fan-out.

## What failed

Selecting a backup first counted as contact with a primary. A gateway that could send to nobody then tried one backup after the other and
hid its outage: its clients took 5.06 s to leave, against the 4 s of `TestClientsLeaveAGatewayThatCannotSend`. A backup now counts only once it has
confirmed a pack.

A path that drops only large packets passes each new handshake. So a gateway avoids a primary that it heard and could not reach for 9 s.

## Tests

`TestEachSuccessivePrimaryServesWithoutALinkToAnyGateway` makes 8 cuts in each direction and allows 2 s and no view change.
`TestPacksCrossSeveralBackups`, `TestGatewaysReturnToThePrimary` and `TestGatewayThatReachesNoPrimaryCausesNoViewChange` are scripted too. They
replace the two tests of the hand-over, which allowed 30 s and one view change per replica. Random seeds cut gateway links as well.
`TestGatewayServesWhileItIsCutFromEachSuccessivePrimary` runs real processes, and fails on 2d8a5a7.
