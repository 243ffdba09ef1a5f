# 3080: A shorter queue in a flood, and none for a steady sale

All figures are from an otherwise idle machine of 32 cores. Each is one run with a steal below 5 CPU-seconds, unless stated.

## The fans' p99

A fan waits for the base latency of 2 ms, for the queue that the window permits, and for stalls, which take longer to clear at full load.
The queue alone was 8 ms. Floods of 8 s:

| Target in ms, for a large and the smallest window; weight of `sync` | Fans' p50 | Fans' p99 | All requests, thousands per second |
| --- | --- | --- | --- |
| 3, 15; a quarter (before) | 9.9 | 25.8; 59 at a steal of 19 | 1,182 |
| 1, 9; half | 6.6, 6.2 | 16.5, 18.8 | 829, 861 |
| 0.5, 6.5; whole | 4.8, 4.8 | 16.0, 15.8 | 837, 855 |
| **From the first row to 1.5, 7.5 and half, with the share of light requests** | 6.2 | 18.1 | 1,068 |

A fixed lower target failed in the model: beside one light client and a disk that syncs every 10 ms, busy connections got 36% of the capacity instead of over 80%.
So the target falls only as far as there are requests that gain from it.

## The window throttled the opening of `tour`

An opening of 5 s at 500,000 requests/s, in thousands per second:

| | With the window | Without |
| --- | --- | --- |
| `tour`, before | 403; 497 at a steal of 7 | 492, 497 |
| `tour`, after | 482, 494; 291 at a steal of 15 | 487, 495, 495 |
| `tour_pipelined`, before: opening; peak | 699; 757 | 640; 767 |

A machine without idle CPUs has a latency that no window lowers, so the window falls to its minimum. Two rules then held back ordinary clients. They were changed together.

- A service with 150 requests/s exceeded the light pipeline at a latency of 50 ms, and counted as a bot. The permitted pipeline now grows with the latency.
  That is only for connections that have been light for 5 s, or throttled bots would sustain the latency that makes them light.
- Light HTTP connections had no floor, because their lane also had to protect the CPUs. [The pacer](3081-http-pacer.md) does that now.

## CPU time without a flood

The runs "after" alternated with a build that skips the scheduler, the pacer, the scopes and the actors. Replicas and gateways, in µs per request:

| | With them | Without |
| --- | --- | --- |
| Opening | 31.9, 31.3; 51.3 at a steal of 15 | 31.3, 30.9, 31.1 |
| Peak | 35.3, 36.9; 33.9 | 36.3, 37.0, 38.1 |

The quiet runs differ by +1.6% and -2.8%, which is about their spread.
