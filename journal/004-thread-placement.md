# 004: Threads, CPUs and the two schedulers

## Problem

At 400,000 requests/s the null server had a p50 of 0.6 ms and the cluster 8 to 12 ms, although a commit took 2 ms and a
third of the CPUs was idle. `/proc/*/schedstat` showed the replicas' threads runnable but not running for 3.4 s per
second, as long as they ran. `top -H` showed each event loop smeared over a dozen threads.

The decisive experiment was `SCHED_FIFO` on every thread, which places a woken thread on an idle CPU: p99 fell from
20 to 8.8 ms and the generator's lag from 3.1 to 0.34 ms. So threads were waiting behind each other beside idle CPUs.
The Go runtime preempts a loop every 10 ms, puts it on the global queue and wakes another thread, which often takes it
to a CPU that another loop is using.

## Attempts

`on_sale` with 3 or 4 s phases; p50 / p99 ms. Each group is one series on one machine, and only rows within a group
compare. Single runs unless a cell lists more.

| Series 1 | |
| --- | --- |
| Unchanged | 8.6 / 22.1, 8.0 / 20.0 |
| 32 events per `epoll_wait` instead of 256 | 8.8 / 22.3 |
| 100 µs scheduler slices for the replicas | 8.9 / 23.8 |
| No preemption signals (`asyncpreemptoff`) | 402 / 879: each collection waits for loops in raw system calls |
| Separate CPU sets for replicas, gateways and generators | 4.6 / 13.4 |
| `SCHED_FIFO` | 4.5 / 8.8 |

| Series 2 | |
| --- | --- |
| Unchanged | 8.9 / 27.4 |
| Yield on the same thread every 2 ms (`runtime.goyield`), alone | 5.9 / 56.8 |
| Fewer processors and a heap ballast, alone | 7.8 / 20.3 |
| Both | 4.4 / 14.8 |
| Both, gateway and generator loops pinned to one CPU each | 4.3 / 12.5; the null server 0.57 / 1.08 |
| Both, the replicas' loops pinned too | 3.7 / 10.7 |
| Both, CPU sets | 3.4 / 9.1 |
| Both, `SCHED_FIFO` | 4.0 / 7.4 |

| Series 3, with the yield, the ballast and AIO | |
| --- | --- |
| All CPUs shared | 5.4 / 13.7, 4.7 / 14.8 |
| CPU sets | 5.7 / 36.8, 3.9 / 22.4, 4.3 / 15.5 |
| CPU sets, coordinator at `SCHED_IDLE` | 4.8 / 15.9, 4.1 / 16.0 |
| The same with pinned loops | 4.1 / 14.6, 3.8 / 12.8 |
| CPU sets and 100 µs slices | 4.4 / 17.1 |
| `SCHED_FIFO`, shared CPUs | 7.0 / 27.9 |

## Decision

Loops yield on their own thread, so the runtime never preempts them, and `GOMAXPROCS` is raised so that each loop keeps a
processor. That removed the second way of waiting from the poller. It needs no privilege and no configuration.

CPU sets for the benchmark's roles were committed (a29c205) and removed (b0e95de). Once the loops stayed on their threads
the sets still lowered the median by about 0.6 ms, but not p99, and they cannot move work away from a vCPU that the host
has descheduled or that takes the disk's interrupts. Pinning gained 1 to 3 ms of p99 at best and needs dedicated CPUs.

## Pinning, second attempt

With the page faults gone (entry 010) the noise was low enough to repeat that comparison. Phases of 4 s, alternating, p50 / p99 ms.

| | Run 1 | Run 2 | Run 3 | Generator's lag, p99 ms |
| --- | --- | --- | --- | --- |
| All CPUs shared | 4.6 / 55 | 3.3 / 12.2 | 3.9 / 11.8 | 1.7 to 2.9 |
| **Gateway and generator loops pinned, replicas on the other 8 CPUs** | 2.9 / 8.7 | 2.4 / 7.5 | 4.1 / 14.3 (busy host) | 0.3 to 0.9 |
| Each replica's loop and apply thread pinned too | 2.6 / 9.2 | 2.4 / 10.3 | 2.7 / 22.8 | 0.3 to 0.8 |

So `gateway.pin_loops` exists and `bench` uses it. A pin follows its goroutine from thread to thread. The first version
missed that a loop can get its old thread back after another loop has pinned that thread elsewhere; two loops then shared
a CPU, which is the likely cause of two runs that collapsed.

The later series compare the share of requests that a gateway answers after more than 4 ms, from its histogram. It is far steadier than p99.

| Change | Without, % | With, % | Kept |
| --- | --- | --- | --- |
| The coordinator at `SCHED_IDLE` | 2.1, 2.2 | 1.5, 1.6 | Yes, for its two checking threads |
| Then 300 µs scheduler slices for the replica's loop and log thread | 1.5, 1.6 | 1.7, 2.1 | No |
| And 1 ms slices for its other threads | 1.5, 1.6 | 1.6, 2.3 | No: syncs got faster and execution slower |
| `SCHED_FIFO` for the replica's threads (one quiet run) | 2.4 | 2.7 | No |

15 gateway loops instead of 12 leave the replicas 5 CPUs, and raised p99 from 7.6 to 9.7 ms to 11.4 to 18.4.
`Loop.Post` used to wake its target while holding the target's mutex; that was fixed without a measurement of its own.

## Wrong guesses

- `SCHED_FIFO` looked like the answer for two series. With AIO it is the worst choice: commit time doubled or tripled,
  probably because completions run in kernel workers that the real-time threads starve.
- I first blamed the disk. With the data on tmpfs the commit time halved and the client's p50 did not move.
- I read "8.0 CPUs for the gateways" as eight saturated loops. There were twelve, at 67 to 74%.
