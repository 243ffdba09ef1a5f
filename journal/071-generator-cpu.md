# The load generator's CPU time

## Problem

The generator shares the machine with the cluster and its lag is part of every latency. It must offer 400,000 requests/s on 60,000 connections,
2.5 million on 256, and 6 million in overload with bounded memory.

All figures are from the shared development machine at a load average of 20 to 45. CPU time per request is repeatable within about 20% there; latency is not.

## Design

- One event loop per thread, with its own clients, arrivals and random numbers. A sum of Poisson processes is one, so the threads need no coordination.
- A queued request is only its scheduled time, 16 bytes. Its content is drawn when it is sent, so the 5 million requests per second that overload drops cost no events.
- wyrand and alias tables: a request needs about 25 random words and four weighted draws.
- A hold is remembered as 8 bytes of seed and a seat index; the reservation ID is derived again.
- A session's timer stays in the heap when its deadline moves later, so a busy client touches the heap twice per second, not twice per request.

## Where the time goes

| Shape | µs per request | In system calls |
| --- | --- | --- |
| 60,000 connections, 400,000/s | 22.8 | 69% |
| 256 connections, 2.5 million/s, 12 threads, null server | 2.9 | 52% |
| One saturated thread, 32 connections, null server | 1.3 (830,000 requests/s) | not profiled |

With many connections each request costs a write and a read, and most of the rest is cache misses on the client's state. With few, a saturated loop batches by itself.

## Tried

| Change | Result |
| --- | --- |
| Prefetch a pipelining client's next request when a reply arrives, and draw from alias tables without a branch | 1.60, 1.97, 1.33 µs before; 1.29, 1.33, 1.30 after, alternating. The quiet pair says 2%. The profile had promised 15%, but the misses only move: the buffer of a completed request is refilled next. |
| Hash the events at submission instead of at the reply | Not built, for the same reason. |
| 4, 8 and 12 threads and gateway loops for `pipelined`, saturated | Generator 1.8 to 2.2, 2.5 to 2.9 and 3.5 to 3.7 µs; gateways 1.1 to 1.2, 1.3 to 1.4 and 1.5 to 1.7 µs. Throughput varied more between runs than between settings. A thread now gets at least 32 clients. |
| One thread for 20,000 requests/s that arrive in bursts of 5,000 | Lag p99 of 53 ms. The mean rate was the wrong measure, so bursts and mass reconnections get the full thread count. |

## Bugs that looked like the server's

After overload, five clients stayed unserved while all others recovered. The generator had fallen more than the queue timeout behind, and queued such a
request although the client was free to send. Only a reply restarts a queue, and none was outstanding. A request that is too old on arrival is now dropped at once.

A slow writer sometimes never got a reply after a reconnection. Its write buffer was cleared when the session became ready, but the session resends just before
it reports that. The buffer is now cleared before the connection attempt.

## The generator's own lateness

At 50 requests/s a sleeping generator woke late, and that counted as the cluster's latency. After a wait of 2 ms or more it now polls through the last 200 µs.
`trickle` p50 in three alternating pairs: 1.06, 1.00 and 1.14 ms before; 0.91, 0.96 and 1.07 after. This corrects the measurement, and makes no server faster.
