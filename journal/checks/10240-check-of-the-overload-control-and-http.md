# 10240: Check of the overload control and the HTTP loops

This check is model-run, by a model that had written none of the code. It used real processes on a busy machine, and compared them with release 0.6 and its Go client.
Each figure is one run unless stated otherwise, so only large differences count.

## Small windows beside a flood

[Entry 10080](../10080-overload-control.md) suspected that small congestion windows halve the throughput of a cluster that is short of CPU.

- **The total shows no consistent loss.** 1,000 clients offered 50,000 calls/s with a timeout of 1 s to replicas that shared one CPU with eight busy loops. The worst second had 30,000, 26,000 and 38,000
  successes with new clients, 50,000 and 22,000 with those of 0.6, and 3,400 with a cluster of 0.6. At a starved gateway, 6,000 blocking callers got 74,300 results with new clients and 71,600 with those of 0.6.
- **A single client loses almost everything.** Each reply reported the delay of the loop. When other connections keep that above 25 ms, no smaller window shortens it, so the window falls to one request per round trip.

The gateway shared one CPU with twelve busy loops, and 3,000 clients with two blocking callers each flooded it. One further client offered 1,200 holds in 4 s, with a timeout of 1 s. The table has its successes.

| Credential of the further client | Flood | Client of 0.6 | New client | After the fix |
| --- | --- | --- | --- | --- |
| Its own | Clients of 0.6 | 1,200 | 125 | 1,200 |
| Its own | New clients | 1,200 | 118 | 1,200 |
| That of the flood | New clients | 1,115 | not run | 209 |

The first two rows broke the promise that a flood does not make other credentials wait. Now the delays of the loop and of the state machine count only for credentials with at least half of the highest cost per weight.
The wait in a credential's own lane counts as before. The flood's throughput did not change. Beside a busier credential that has no congestion windows, such as one with HTTP callers, the others are no longer throttled by those two delays.

The last row is a known issue. The gateway cannot tell a service from one of the flood's connections, and the signal has no size that would stop the window above 1.

A wrong guess: one slow prepare also reports a delay. Ignoring it for 50 ms changed little in simulated time (785 instead of 1,186 retries, and 8,019 instead of 7,855), so that change was dropped.

## Overload control: what held

| Case | Result |
| --- | --- |
| Round trips of 100 and 200 ms between the gateway and the replicas; up to 3,200 blocking callers, or 20,000 calls/s; at 200 ms also pauses of the replicas for 80 ms | No error, and within 4% of the throughput of 0.6 |
| Pipelined and blocking clients with default settings, in a stall of 2 s; pipelined ones at a kill of the primary | No error |
| A gateway that runs for 1 ms of each 15, or 10 of each 50 | No error |
| Replicas on one CPU that run for 5 ms of each 45 | Inconclusive: either client failed from under 2% to over half of its calls |
| `max-rate` with a stall and shedding | As many successes as with 0.6 |
| Both gateways paused in turn and one killed, during refusals | Twice the successes of 0.6 |
| Calls reported as not applied | The seats of over 250,000 such holds were free afterwards. |

## HTTP

These gave correct responses: pipelined writes and reads, a chunked body sent byte by byte, `Expect: 100-continue`, half-closes, truncated and oversized requests, TLS resumption, 43 slow readers, and a revocation during a body and a stream.
With 100 requests waiting for paused replicas or for their bodies, another connection's longest response took 2 ms.

300 callers, half of whose holds had timeouts of 2 to 61 ms, ran through a stall and a SIGTERM. Each of 30,199 results had its caller's reservation ID, none of the 1,164 refused holds had applied, and no write ended with a broken connection.
2,000 idle connections took 89 MiB against 138 in 0.6, and the same CPU time. The packages `httpserver` and `httpjson` passed with the race detector. The parser's fuzz target ran for 60 s and the API's three for 30 s each, without a failure.

- **Fixed:** `Packlog-Timeout-Ms` accepted any text after enough digits to overflow.
- **Differs from 0.6, as documented:** a caller that pipelines 300 writes and half-closes gets 503 and a close after 200 ms, here at the 247th.
- The import command was not run, and a move between loops was not forced.
