# 420: A reconnection without a handshake

## Problem

In `reconnect_storm`, 60,000 clients reconnect at once at 400,000 requests/s, and the longest wait was 3.5 s against 1.5 s.
A reconnection was a TCP connection, a TLS handshake, an upgrade and a path check. The handshake alone takes 0.45 ms at the
gateway and 0.65 ms at the client, and a TLS session ticket saves 12% ([292](292-handshakes-on-the-loop.md)). So the ten gateway
loops need 2.7 s if they do nothing else. No scheduling can meet the bound; the key exchange has to go.

## Options

| Option | Verdict |
| --- | --- |
| A cheaper key exchange | 0.26 ms is still 1.6 s, and gives up the post-quantum protection. |
| Move to the standby instead | Hides one storm, but the workload resets the connection on purpose, and the handshakes follow later. |
| A sealed ticket that any gateway accepts | It would also cover a restart. It needs a shared key with rotation, a challenge against replays, and new packets. That key would open all recorded traffic. Not built. |
| **Both ends derive the next connection's ID and key** | No new packet, no negotiation, no round trip. A ticket works once, so the first packet may carry the hello. |

[The specification](../docs/reference/datagram.md#resumption) has the derivation. The ID keeps its socket and slot, so the packet reaches the loop that has the ticket,
without a lock or a map. A gateway without the ticket sends its usual reset, and the client makes a handshake at once.

It does not help after a gateway's restart or at another gateway. There the standby serves, and the handshakes are spread.

## Result

Single runs, in ms. Steal is in CPU-seconds, and misses are bold.

| | Steal | Longest wait (1,500) | p99 in the churn (10) | p99 afterwards (10) | p99 before any reconnection |
| --- | --- | --- | --- | --- | --- |
| Handshakes ([350](checks/350-workload-measurements.md)) | 3.8 | **3,396** | **59** | **794** | |
| Resumption | 37 | 1,086 | **17** | **35** | 29 |
| Resumption, 12 instead of 14 generator threads | 1.5 | 1,154 | **14** | **19** | 31 |

The storm is over within 2 s. A generator thread takes about 60 µs to replace a socket, so 0.3 s for its clients, and the rest is the backlog.
The two remaining misses occur without reconnections too. In the quiet run most seconds had a p99 of 6 to 12. In the others both loops of one gateway waited
45 to 70 ms for a CPU, without a collection. The cause is not known.

## A refusal at the connection limit

`TestDefaultClientUsesTCPBeyondTheDatagramLimit` failed once under load. A gateway wrote its refusal and only then stopped counting the connection, so
the listening loop could find the client's immediate reconnection over the limit. The count now falls first. That test did not fail again within 45 s of
repetitions, so the cause is inferred; `TestRefusedConnectionIsNotCountedAgainstItsReplacement` widens the interval, and failed at its third connection.
