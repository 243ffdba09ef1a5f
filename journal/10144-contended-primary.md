# 10144: Choosing the primary by the CPU time that it gets

**Problem.** A primary whose host takes its CPU for a few ms at a time sets everybody's latency, and kept its role. The estimate of [206](206-slow-primary.md) counts the lowest round trip and a third of one long pause, so it hardly sees frequent short ones.
When a role did move, it went to the next replica within twice the best estimate plus 4 ms, which could be as slow.

**Decision.**

- The CPU part of the estimate is at least 8 times the mean delay of a tick, because a request passes the primary's threads about that often. It is the median of 20 periods of 100 ms, so contention must last for a second.
- A delay below 1 ms does not count, since the loop's own work causes those, and more of them on the primary. One delay counts up to 10 ms.
- The successor is the next replica within 1.25 times the best estimate plus 2 ms.

The threshold of a transfer and its suppression are unchanged, so equally slow replicas do not pass the role around.

| Option | Verdict |
| --- | --- |
| The delay of the loop's ticks | Chosen. It sees stolen time, a full run queue and a stopped process alike, and costs nothing. |
| The kernel's counters of steal and of the run queue | Not built. Neither sees a stopped or frozen process, and steal has a resolution of 10 ms for the whole machine. |
| A thread that only measures how late it wakes | Not built. It would not depend on the role at all, but adds 100 wake-ups per second to an idle replica. |

**Measurement.** `contended_hosts --profile slow_primary`, scaled down to 2,000 requests/s, 300 clients, 4 shows and 2 gateways, on 3 shared CPUs. The builds alternated. These are not quiet runs, and the generator lagged by about 5 ms.

| Build | p50 / p99 of the peak, ms | View changes |
| --- | --- | --- |
| Before | 28.9 / 64.0, 28.5 / 65.2, 28.0 / 61.0 | 0, 0, 0 |
| After | 16.8 / 35.0, 16.0 / 34.6, 17.7 / 39.5 | 1, 1, 1 |

The two changes were not measured separately. With `on_sale` at 150,000 requests/s, which overloads those CPUs, neither build changed the view in two runs.

**Not measured:** the workload at its full rate on a quiet machine, and real steal on separate machines.

**Tests.** `TestContendedPrimaryTransfersTheRoleOnceToAnUncontendedBackup`, `TestUniformContentionCausesNoViewChange`, `TestEquallyContendedReplicasDoNotPassTheRoleAround`.
