# 290: Loss recovery of the datagram stream

## Problem

With 10 ms of jitter and no loss, release 2924e55 had a p99 of 6 to 9 s. A link at 69% of its capacity did not recover
from an outage of 1 s. The stream discarded both packets of a swap, retransmitted everything at a timeout that ignored
the round trip, and had three timeout modes.

## Options

`fleet_model_test.go` runs 600 streams with skewed load over a modelled link and server CPU. Cells are the p99 in ms,
or the clients' packets per request. The independent datagrams were a prototype on the same model: each request has
the new probe timeout, but is resent whole, and the server keeps early ones.

| Case | 2924e55 | Independent datagrams | **Stream after RFC 9002** |
| --- | --- | --- | --- |
| Reordering, round trip 70 to 90 ms | 5,838 | 94 | 94 |
| Limited link, 5 s after the outage | 6,298 | 6,251 | 8 |
| Server offered 135% of its packet rate | 133 | 3,231 | 129 |
| Server paused for 0.5 s: packets; p99 after 1.2 s | 1.60; 7 | 2.04; 2,070 | 0.91; 7 |
| Cluster stalled for 1 s: packets | 1.39, with 27% duplicate bytes | 2.66 | 1.21, with none |
| 1% loss each way | 15 | 124, without early probes | 17 |

The tests of rows 1, 2, 4 and 5 fail when copied to 2924e55. Real processes, with gateways of one core:

| | 2924e55 | TCP, one run | **Stream** |
| --- | --- | --- | --- |
| Reordering, p99 in ms | 6,000 to 9,000 | 93 | 102, 97, 93 |
| Limited link, recovery in s | None in 18 | 7 | 8, 8, 8 |
| Three times the load, worst second's p99 in ms ([291](291-saturated-gateway.md)) | 4,000 to over 7,000 | 1,843 | 647, 537, 672 |

quic-go 0.67 echoed 13,300 requests/s from 2,000 connections for 73 to 79 µs of server CPU each, with 2.8 packets and
73 KB per connection. `crypto/tls` with a goroutine per connection took 26 to 46 µs in the same three alternating runs,
on a busy machine. A whole gateway takes 13 to 16 µs at its higher rate, so QUIC was not pursued.

## Decision

Datagrams stay the default. The packet format is compatible: 4,000 seeded transfers with loss, duplication and
reordering completed in all four pairings of the old and the new stream. Both ends must be new for the whole gain.

| Rule | The model without it |
| --- | --- |
| Only full packets while a probe is unanswered | 1.25 packets per request in a pause |
| The same while the acknowledgement is overdue | 1.04 |
| The same while the server is saturated | p99 2,210 in the overload |
| Early probes on a lossy path | p99 134 at 1% loss |
| None after the client's own repeated losses | 8% of the limited link carries duplicates, instead of 1% |
| None while the server lags by 4 ms | At 74% load and 1% loss, a quarter of the seconds have a p99 above 115, instead of 35 |
| An early probe is answered only if something is lost | The same figure is 332 |

## What failed

- **The RFC's timeout alone is too tight for early probes.** With a steady latency it is 2 ms above the mean, so a short
  delay doubled the packets, which sustained the delay. A floor of twice the mean was the most stable cure, but raised
  the p99 at 1% loss to 23 ms. Leaving such probes unanswered costs nothing, and is more stable than 2924e55.
- **Samples that include the timeouts.** After a pause the timeout stayed at 1 s. Capping each sample instead kept
  `TestCongestionEndsAfterAPause` congested.
- **A receive window of two packets from a saturated server** lowered the packets per request from 0.65 to 0.57, but
  left the p99 above 2 s at 180% load.
- **Minshall's variant of Nagle's algorithm** had a p99 of 715 to 981 in the overload.

## Fallback to TCP

A firewall that passed 2 or 12 packets of each flow now costs each client up to 8 s once in 10 minutes, and no request.
One silent connection is not enough for a fallback, or a zone outage would move its idle clients to TCP. A working TCP
connection does not return to UDP, because behind such a firewall each attempt would interrupt the service.
