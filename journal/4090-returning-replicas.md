# 4090: Returning replicas, and the waits after a zone's pause

## The waits after a zone's pause

A client leaves a paused gateway only after a probe. Earlier stalls use up its tokens, which doubles its margin up to 1.3 s, and an empty bucket waits 2 s.
A trace of `tour_faults` showed clients that lacked four of six tokens. It did not reproduce the waits of [3020](3020-catching-up-in-execution.md):
two runs on 24 cores had longest waits of 604 and 853 ms, and met 4 of 6 criteria. In the fleet model, 20 stalls before the pause gave 1,208 ms.

After 0.5 s of silence the margin is now not doubled, and two further tokens are available. The model then gives 503 ms. `tour_faults` was not run again.

## A returning replica

**Profile and roofline.** `Apply` takes about 1 µs per request, a third of it in prefetches and half in the state machine; on a contended host it took 1.7 µs.
A replaying replica's apply thread is 96 to 98% busy, so a lag L still ends after L × u / (1 − u). The fetched checkpoint was 3 to 4 s old.

The runs below have the first kill and restart of `failover`, with 256 pipelined clients at 650,000 requests/s on 24 cores of a shared machine.
The current replicas' apply threads were 75% busy. The prototypes are in 7b466a50.

| Attempt | `catch_up_s` | Worst second's p99 after the restart, ms | Outcome |
| --- | --- | --- | --- |
| None | 5.3, 5.2, 4.7, 4.8, 6.0 | 216, 111, 61, 158, 107 | |
| A lagging replica writes no checkpoint | 4.6 | 75 | Removed: within the noise. |
| The primary admits half of what that replica executes | 4.9 | 248 | Removed. |
| The primary adds a checkpoint, which is written without a rate limit | 1.6 | 171 | Kept. |
| The first and the third | 1.9 | 126 | |

The kept version adds one checkpoint per return, at most every 6 s, so a backup that is always slow causes no further ones. It was not timed itself, nor on a slow disk.
At u near 1 the remaining lag still does not shrink. A transfer from a peer's memory was not built, because its state would lack a majority's hash.

## Fault workloads before these changes

One run each on 32 cores. Version 0.3 was not run beside them, so a regression and the host's contention cannot be told apart.

| Workload | CPU-seconds that the host took | Criteria met | Largest misses, ms |
| --- | --- | --- | --- |
| `failover` | 41 | 2 of 12 | Stalls of 888 and 438 |
| `tour_faults --gateways 6` | 287 | 1 of 6 | Overloaded from its first second; 89% acknowledged |
| `slow_nodes` | 24 | 10 of 13 | Worst p99 of 365 with a delayed primary and 173 with a stuttering one; not traced |
| `zone_outage --gateways 6` | 4 | 5 of 6 | Worst p99 of 54 after the fault |
| `stalls` | 44 | 2 of 8 | p99.9 of 202, 695 and 2,359 |
| `reconnect_storm` | 32 | 2 of 5 | Longest wait of 1,508 |

No run had a violation.
