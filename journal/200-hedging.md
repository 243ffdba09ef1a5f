# 200: One slow gateway set the p99 of all clients

## Problem

A client stayed with its gateway until that had been silent for 2 to 2.75 s. A gateway that paused for 3 s made requests wait 5 s, and
a delayed one set the p99 until its fault ended. A client sends every 150 to 250 ms, so it has few samples, and the target is a
normal p99 from 2 s after the fault begins.

## Where the second path comes from

The decisive cost is the TLS handshake. CPU time of both sides together, P-256 certificates, 400 handshakes on loopback. The host
was slow: an earlier measurement of the full handshake gave 1 ms.

| Option | CPU per move | 15,000 clients of one gateway | Own gain |
| --- | --- | --- | --- |
| Reconnect | 1.53 ms | 23 s of CPU within about 250 ms | None: it saturates gateways and clients |
| Reconnect with TLS resumption | 1.04 ms | 16 s | 32%. TLS 1.3 in Go repeats the key exchange, and ML-KEM is 0.3 to 0.5 ms of it. |
| The same with X25519 only | 0.71 ms | 11 s | 53%, and it gives up the post-quantum exchange |
| The gateway sheds its clients | That of a reconnection | The same, but it can be spread | Nothing for a paused or dead gateway, which sends nothing. Spread over 2 s it still needs 11 cores. |
| **Standby connection** | One ping, about 0.03 ms | 0.5 s | The figures below |

Only the standby connection was built. A reconnection also needs five round trips and a commit before the first request, which is
40 to 70 ms on separate machines. It remains as the fallback of a session that has no standby connection yet. Shedding remains in
one form: a gateway near its connection limit closes standby connections.

## Telling a slow gateway from a slow cluster

1. *Copy every late request.* In a failover or an overload every request is late, so the copies double the load when it hurts most.
2. *Ping the own gateway, and copy if it does not answer.* That misses a gateway whose link to the primary is slow, and a stutter
   whose pause has just ended. It also needs a second ping to learn whether the other gateway is better.
3. **Ping only the standby gateway, which answers with the peak latency of its own packs in the last 50 to 100 ms.** One exchange gives
   the client the experience of thousands of other clients. A stalled cluster shows there as an old unanswered pack. The value has no
   longer memory, because a gateway that all clients have left would otherwise report its bad latency forever.

The session *moves*: it resends all pending requests in order and stays. A copy of only the late request would make the next one a gap,
and every later request would be late again. With a move, a fault costs one copy per client.

## What failed

- **Pings near saturation.** With the generator 85% busy and a p50 of 15 ms, the first version added about a quarter to the packets,
  and the p99 went from 128 to 895 ms. The usual latency rose by at most 25% per reply, so it lagged for seconds, and it started at 0, so every
  client's first request was late. Now a pong that is slow too raises it at once, such pings have a budget of 4%, and the generator
  runs no timer ahead of its unread input.
- **Flapping after a stall.** Every pong was also compared with the usual latency. After a stall had raised that, each move pinged
  the previous gateway, which then looked better: 18,000 moves per second among 6,700 clients. That spent the copy budget, so the next
  fault was not hidden at all (p99 207 ms). The simulator's scripts had one fault each and missed it.
- **Clients without a standby connection.** Some first attempts timed out in the benchmark's setup, and a session then waited for its timer.
  About 6% of a delayed gateway's clients stayed there, enough for a p99 of 207 ms. A late request now opens the connection after up to three failures.
- **A slow pong from a fault that had ended** raised the usual latency to that of the delayed gateway, and 2% of its clients no longer saw
  anything late. A pong from before the late request now causes a second ping, and a raised estimate is checked again after about 1 s.

## Discovery and spreading

Gateways send the list of the cluster file. A client uses it only if it contains the very address that the client dialed. That one rule
covers load balancers, NAT, proxies and a list of loopback addresses, without a probe. A learned gateway gets the same TLS verification, must
name the same cluster, and carries requests only after its welcome on the standby connection.

Rendezvous hashing would give each session a gateway without any state, but nearly every client would have to move after its first connection.
Instead a session prefers the gateway that it tried first, and takes an added one with the probability that keeps the shares equal.

A new client opens no standby connection to a released gateway, which could not tell it from a working one.

## Results

In the simulator, 100 clients on 4 gateways, p99 in ms of simulated time, as worst second / from 2 s after the fault:

| Fault | Healthy p99 3.7 | Healthy p99 24 |
| --- | --- | --- |
| Pause, no path to the primary, delay of 25 ms, or pauses of 60 in every 180 ms | 18 / 3.4 to 3.6 | 53 to 59 / 24 to 25 |
| Pauses of 20 in every 60 ms | 17 / 3.9 | 34 / 32 |
| Delay of 5 ms | 13 / 3.6 | 31 / 30 |
| Kill | 3.8 / 3.6 | 25 / 24 |

On real processes each figure is from one run: 40,000 clients, 166,000 requests/s, 4 gateways, faults 1 s apart, healthy p99 3.4 ms.
Copies were 1.6% of the requests. A few clients still waited 2.8 s for the paused gateway; the cause was not traced.

| Fault | p99 of its first second | From 2 s |
| --- | --- | --- |
| Pause | 20 | 10.8 |
| Delay of 100 ms | 27 | 4.3 |
| Pauses of 60 in every 180 ms | 21 | 3.8 |
| Kill | 20 | 19.2 |

Both misses begin 2 to 3 s after the fault, when the replacements of standby connections began, then spread over 2.5 to 12.5 s. They are now spread over
5 to 25 s, which halves the rate of handshakes and needs none for a pause below 5 s. That was not measured, and a longer fault will still show them.

| | Before | After |
| --- | --- | --- |
| `total_outage.json`, 7 workers: acknowledged of the requests from 6 to 9 s after the restart | 3% | 100%, because clients stay instead of reconnecting. Copies are 4.7%. |
| `overload.json`, shortened: acknowledged/s, mean and worst second | 1,037,000 and 915,000 | 1,039,000 and 821,000. Copies are 0.07%. |
| Its p99 before and after the overload, ms | 36 and 13 | 13 and 21 |
| Its CPU time per request at 400,000/s, generator and gateways, µs | 18.8 and 15.4 | 19.5 and 16.4; the replicas, which did not change, 8.1 and 8.8 |

`misbehaving_clients.json` meets its criteria. In `soak.json` the 13 workers have descriptors for only about 2% of the standby connections; 6 s of it had a
p99 of 90 ms, without a comparison.

A client costs a second connection and handshake, one logged hello, and a ping every 15 s.

## Tests

`TestOneSlowGatewayDoesNotSetTheP99`, `TestSlowClusterCausesNoCopies` and `TestClientsSpreadOverLearnedAndRestartedGateways` in the simulator,
whose random runs also have slow gateways; `standby_test.go` in `clientcore`, `gateway` and `localcluster`; `hedging.test.ts` and `cluster.test.ts`.
