# 400: Why the soak failed

In one contended run of `soak` a consumer lost its offset after 100 s. That symptom did not recur in short runs. They
collapsed within the first second instead, to 175,000 of 400,000 requests/s, and never recovered.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| A saturated generator loop compared probe deadlines with its input horizon, but armed their timers by the clock. Between the two, each waiting connection ran its timer in every iteration. | Timers took 47% of a generator thread, which spent 72 µs per request. | Probe timers run by the input horizon. |
| The benchmark started 16 gateways for their descriptors, which datagram clients do not use. | 29 pinned loops left the replicas no CPU of their own. | 10 gateways |
| Consumers and generator threads waited in one queue of the checker, and a consumer emits about ten times as many chunks. | By reading: its buffer lasts 6 s and a generator's a minute, and the recording holds 14 s. This is the probable cause of the lost offset. | A consumer's chunk never blocks. The feed check reuses its queues. |
| A snapshot exceeded the memory bound. | [401](401-soak-memory.md) | |
| Many checkpoints were written twice. | [402](../402-peak-latency.md) | |

`TestSaturatedLoopChecksAProbeTimerOnlyWhenItCanExpire` saw 5 checks instead of 0 before its change, and
`TestStalledCheckerDoesNotBlockAConsumer` deadlocked.

## Runs

Each row is one run, and they did not alternate. Compilers ran on two of the CPUs, and in the first and third run took
about half or more of the gateways' time there.

| Build | Load, s | Acknowledged/s | p50 / p99, ms | RSS, MiB | Steal, CPU-s |
| --- | --- | --- | --- | --- | --- |
| Before | 35 | 176,000 | 16,474 / unanswered | 2,819 | 68 |
| With 10 gateway loops, on 30 CPUs | 22 | 171,000 | 11,559 / unanswered | 2,739 | 68 |
| Also the timers and the checker's queue | 20 | 397,000 | 28.5 / 1,843 | 2,602 | 0.7 |
| Also replays without replies, and the prefaulting of [411](../411-on-sale-rate.md) and [450](../450-mmap-lock.md) | 22 | 400,000 | 7.6 / 77 | 1,926 | 9.7 |
| Also the collector's percentage | 300 | 400,000 | 4.3 / 26 | 1,980 | 76 |
| Also 45 checkpoints instead of 70 | 300 | 400,000 | 4.1 / 22 | 2,028 | 49 |

Each full run checked 120 million requests without a violation or a view change. They used 4,850 and 4,820 MiB of disk, and
their RSS growth ratios were 1.00 and 1.01. Two bounds are missed:

- **The worst second had a p99 of 151 and 137 ms, against 50.** Neither run was quiet. In the second, 9 of 300 seconds
  exceeded the bound, among them the first and the start of the snapshot. They were not traced.
- **A backup that was killed for 1 s under this load caught up in 7.0 s, against 5** (one run, 7 CPU-seconds of steal). It was
  not profiled. In another run its status was `normal` 0.8 s after the restart.

## Wrong guesses

Fewer gateways alone changed nothing. The feed's disk budget and its writes on all replicas were not the cause: with both
unchanged, the consumers' lag had a p99 of 12 and 14 ms in the full runs.
