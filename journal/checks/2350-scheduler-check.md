# 2350: Independent check of the scheduler and the refusals

## On real processes

About five minutes of load in all, on a loaded machine. No answer was wrong, and no session was reordered or stuck.

| Test | Result |
| --- | --- |
| Go and TypeScript clients of 0.4 and 0.5 at a `max-rate`, with short timeouts, through 25 kills and pauses | About 23,000 holds, each compared with its seat. Clients of 0.4 get timeouts, mostly with an unknown outcome. |
| 200 HTTP holds at a limit, with and without keys | None of the 165 with status 429 was applied. |
| Floods of two credentials with the weights 300 and 100 | 40,597 and 13,517 requests. `status`, the metrics and the log showed the overload. |
| Floods through a cluster of 0.4 and 0.5; an event log at a limit and above its capacity | No violation |
| `status` at 20,000 requests/s | No overload in 15 calls |

Two errors were fixed. An HTTP import with more events than one burst of `max-rate` failed at each repetition, and
`AppendWithKey` neither retried at a limit nor returned `ErrLimitExceeded`.

## Throughput

The window took all latency above its lowest sample for a queue of its own making.

| Case | Change | Before | After |
| --- | --- | --- | --- |
| Model: pipelined connections beside light ones, variable latency, an idle primary | A lane may have twice the cost of the credential's serial requests | 46% served, 544 ms | 100%, 56 ms |
| Model: a sync every 10 ms, and one light client | A quarter of the sync delay counts | 47% of the capacity | 100% |
| Model: light connections with a round trip of 20 ms | Their floor grows with the round trip | Half of them wait | None |
| `delayed_replicas` with 5 ms on a loaded machine: the time until a lone flood's window is open | Slow start | 700 ms | 300 ms |

Counting all light requests for the first change failed: the first requests of each bot are light, and tripled the queue.

One or two runs each on a separate 32-core machine, with phases of 2 to 5 s, before the slow start. Thousands of requests per
second, in the last second:

| | Before the scheduler | With an unlimited window | With the window |
| --- | --- | --- | --- |
| `overload`, 8 gateways | 766, 828 | 743, 741 | 734, 734 |
| `pipelined` | 876 | 860 | 818 |
| `delayed_replicas` with 5 ms, saturated | 518 | 500 | 344 |
| `tour`, with saturated CPUs, mean of 3 s | | 455 | 327 |
| `stalls`: p99 in the third second after a stall of 1 s, ms | 1,352, with two view changes | 55 | 164 |

In a `tour_flood` of 3 s the fans' p99 was 20 to 39 ms in the first 400 ms, and then 16 to 22 ms, with one credential or two.
Counting the whole sync delay gave 13 to 16 ms, with 8% less throughput.

## Changed tests

The changed workloads and counts follow from the new design, and keep their bounds. The deleted test of the scan bound was only
partly replaced: scans behind the creation of their section are still unweighted. That is a known issue again.
