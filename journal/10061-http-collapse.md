# 10061: HTTP callers with a timeout did not recover from a stall

**Problem.** After a pause of the replicas, Go's `net/http` with a timeout got no success until the load ended, and `status` said `healthy`. A caller cancels by closing, so each timeout costs a TLS handshake.
Its pool then gives the new connection to the call that has waited longest, which has microseconds left. That call times out and closes the connection again.

A caller that sends `Packlog-Timeout-Ms` never gets there, because it is refused in time and keeps its connection. This entry is about the others.

## Attempts

Open-loop holds go through a pool of 500 connections to a gateway with one CPU, and the replicas pause for 2 s. The machine was loaded, the caller had two CPUs, and each cell is one or two runs.
Each row includes those above it. A cell says whether the successes returned.

| | 6,000/s, 1 s, no retry | 3,000/s, 1 s, 2 retries | 3,000/s, 250 ms, 2 retries |
| --- | --- | --- | --- |
| Handshakes on the loops, newest first after 100 ms; closed connections cost nothing | No | No | No |
| Handshakes complete together every 200 ms | In one of two runs | No | No |
| They compute only in the second half of that time | Within 2 s | Within 2 s | No |
| No coalescing, and no pacing of first requests | | | In one of two runs |
| New connections get refusals for 50 ms | | | Within 2 s |
| For 100 ms | | | Within 1 s |

The wrong guess was that a budget and the newest-first order suffice, as they do for binary clients. They make handshakes cheap for the others, but the order in the *caller's* queue kills the connections.
A group of N connections reaches N calls into that queue, so the later ones have N / rate left. That is enough for a refusal, though not for a commit, and the refusals empty the queue. Only the last
byte of the server's Finished waits, so that the caller has verified the certificate before. An interval of 400 ms was worse than 200, and refusing only the first request of a connection gained nothing.

A collapse needs half of the new connections to be abandoned by authenticated callers, and refuses only their credentials. A proxy that passes on some cancellations therefore causes none.

## Result

The first runs on a quiet 32-core machine, with seven or eight CPUs for the caller and a capacity of about 27,000 writes/s, had two retries. At 10,000/s, a timeout of 3 s recovered in three of three runs, one of 1 s in one,
and one of 250 ms in none. At 17,000/s nothing recovered. They also showed the pacer at its minimum beside handshakes ([entry 10060](10060-http-on-loops.md#wrong-guesses)).

With that fixed, on the loaded machine at 4,000/s, a timeout of 1 s without retries gave 0.6 at most 94 successes in any later second, in two runs. The new server had its full rate in the first second after the pause, in two runs.
It also recovered within 2 s, in one run each, with 250 ms and no or two retries, with 1 s and two retries over 500 or 2,000 connections, and with 3 s and two retries. At 5,000/s with two retries, a pool of 9,000 connections
had not recovered after 3 s; its caller's two CPUs were saturated.

## What stands in the way

With two immediate retries, a pool at 60% of the capacity offers 180%. Its queue shrinks only if the node answers faster than that, and a refusal costs more than half of a write, since the kernel's part is the same.
Such a pool recovers only if it never loses its connections. The node could answer all waiting writes of a credential at its first abandoned connection, but a caller without the header is promised that a write does
not apply after its response. Cheaper refusals, or HTTP/2, would move the limit.

## A close or a half-close

They look the same, and callers such as `nc -N` expect a response. Those half-close at once, and a caller with a timeout closes late. So a request is dropped only after it has waited for 200 ms, or during a collapse, and it still
gets a 503. Only the project's own routes are dropped, and only up to their first applied write: a library's route may have done something that its next write must record.
