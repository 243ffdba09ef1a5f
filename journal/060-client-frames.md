# 060: Client frames, refusals and liveness

## Problem

60,000 connections carry requests of about 600 bytes. The format must parse without allocation, let a client prove
that a request was not applied, and let it tell a busy gateway from a dead one without steady traffic.

The options were compared by their properties. Only the chosen ones were built.

## Framing

A fixed 8-byte header, and 16 more bytes in requests and replies. The session ID is in neither: the connection is bound
to it, so a client cannot name another session, and the reply checksum covers it anyway. Variable-length integers would
save about 14 of 600 bytes, and would misalign the events that both sides view in place.

## Which requests does a refusal cover?

| Option | Fault |
|---|---|
| One refusal per request | 64 frames per client exactly when the gateway is overloaded. |
| "Sequence S and all later ones, until S is resent" | If the client abandons S, it is never resent. And with a resend in flight the client cannot tell which copy of S was refused, so it may call S+1 not applied although its first copy was accepted. |
| An epoch in each request, echoed by the refusal (chosen) | Two header bytes that were padding. Within an epoch each sequence is sent once and in order, so the refusal names an exact set of copies. |

Wrong guess: the gateway turned out not to need refusals. It stops reading instead, which costs no frame and no resend.
The frame stays in the protocol so that a gateway or a proxy can shed load without a new format version; only tests send it.

A first version had a switch that disabled the proof on transports that reorder frames. The datagram transport became
an ordered stream, and the switch was removed.

## Liveness

| Option | Cost or fault |
|---|---|
| A heartbeat per second on every connection | 120,000 frames/s, 15% on top of the peak's 800,000, for ever. |
| TCP keep-alive | A paused process still answers, and so does a gateway that has lost the primary. |
| Reconnect when a reply is late | Overload becomes 60,000 TLS handshakes. |
| Ping after 500 ms of silence, only while waiting (chosen) | Nothing in normal operation or in a view change. |

A gateway that has stopped reading cannot see the ping, so it sends pongs unasked. The pong carries the age of the
gateway's outage rather than a flag: a client that starts to wait late can then leave a long-isolated gateway at its
first pong. When the next gateway reports an outage too, the client stays twice as long each time. In the test of a
cluster-wide outage of one minute a client makes at most 9 connections; a fixed threshold with a move at the first pong
would make about 100.

Session refresh is a flag on the ping, sent after about a quarter of the session timeout: 60,000 idle clients cost
about 80 logged batches per second, and the gateway needs no timer per connection.
