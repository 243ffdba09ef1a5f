# 270: Judging a path by the packs that cross it

## Problem

A primary whose machine lost large packets kept its role for ever. Heartbeats have about 450 bytes and their own connection. The
gateways noticed the loss and forwarded through a backup, whose link to the primary lost the same packs. `status` said `healthy`,
because its test write was small too.

A view change also stalled a forwarding gateway for 1 s. The backup announced the new view together with the path of the old one, and
the gateway's resent packs reached the new primary before it served.

## Options

| Option | Verdict |
| --- | --- |
| Pad the heartbeats | 100 large messages per second and peer on every healthy cluster, and still not the packs' connection. Not built. |
| The backup waits for the result of a forwarded pack | No change of the wire format. But overload looks like loss, and so does a gateway that has returned to the primary. Not built. |
| **Heartbeats name the last forwarded message sent and received** | Chosen. It counts arrival, covers both directions, and uses two fields that release 2924e55 ignores. |

A link that delivers nothing for twice `failure_timeout` is left out of the paths, and a backup with such a link to the primary votes
for a view change. It withdraws its offer for a tick, so the gateway resends at once and the next backup tests its own link. Only a
majority of failed links changes the view. A test write is preceded by 10 KiB of padding on the link, which is not logged.

## Results

Simulated, with requests of 64 events and a limit of 1,400 bytes per packet:

| | 2924e55 | Now |
| --- | --- | --- |
| Large packets to the primary are lost, 3 replicas | No result | New view after 2.1 s |
| The same, 6 replicas | No result | Below 4 s |
| Only the link from the forwarding backup loses them | No result | 1.1 s, no view change |
| A handover beside a forwarding gateway | Resend after 1 s | Below 100 ms |

Seen to fail on 2924e55's code: `TestPrimaryThatLosesLargePacketsIsReplaced`, `TestPacksAvoidAPeerLinkThatLosesLargePackets`,
`TestViewChangeDoesNotStallAForwardingGateway`, and with real processes `TestPrimaryThatLosesLargePacketsIsReportedAndReplaced`.

## What failed

The first version stored the last sequence that arrived, not the highest, and kept a failure across views. One reordered message then
failed a healthy link, and the view changed 340 times in 3 s. A loss now counts only in its own view.

## What stays

A failed link is tried again after 5 s, which delays its gateways by 0.6 s if it still fails.
