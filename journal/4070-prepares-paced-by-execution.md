# 4070: Prepares paced by execution

**Problem.** On an idle but slow host, `on_sale` had a p50 of 7.4, 10.5 and 4.0 ms, against 2.5 and 3.8 in the quiet runs of version 0.3.
Whole seconds had a p50 of 17 ms and a p99 of 23. The mean wait for execution was 3 to 8 ms, against 0.1.

**Cause.** Apply took 1,600 ns per request there, twice its time in a replay on the development machine. Decoding and encoding added 540 ns on the same thread,
which was therefore 86% busy. A backlog moved those two to other threads, but apply then took 1,750 to 2,060 ns, and each small prepare cost two more wake-ups.
So a backlog hardly shrank.

## Method

The hosts differ more than the options. So one temporary build switched the option every 500 ms, in a new random order in each of six runs, and
ignored the first 100 ms. The primary timed each pack from its arrival to its result. A cell is the range of the runs' medians, of four intervals each.
It omits the first run, in which the host took 67 CPU-seconds.

| Option | p50 ms | p99 ms | Apply, ns per request | Primary, µs per request | Kept |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 1.6 to 9.6 | 5.1 to 14.9 | 1,610 to 2,060 | 5.6 to 6.0 | |
| Always three threads | 1.6 to 4.2 | 5.1 to 15.5 | 1,720 to 1,990 | 5.8 to 6.4 | No |
| Three threads from a backlog of 256 KiB | 1.4 to 4.6 | 4.2 to 20.7 | 1,660 to 2,030 | 5.4 to 6.1 | No |
| **No new prepare while 2 are not executed** | 1.5 to 1.8 | 4.6 to 6.9 | 1,540 to 1,630 | 4.9 to 5.2 | Yes |
| The same with 3 | 1.4 to 2.0 | 3.8 to 10.2 | 1,620 to 1,740 | 5.0 to 5.6 | No |
| No new prepare while 3 lack a majority's results | 1.5 to 1.9 | 4.8 to 9.0 | 1,560 to 1,650 | 5.0 to 5.2 | No: it would depend on the round trip |
| **The apply thread polls between prepares** | 1.1 to 1.6 | 2.5 to 7.4 | 1,410 to 1,580 | 5.7 to 5.9 | Yes |
| The apply thread has a CPU of its own | 1.1 to 1.5 | 2.6 to 7.1 | 1,440 to 1,650 | 5.4 to 5.7 | It exists as `pin_execution` |
| Each replica has 3 CPUs of its own | 1.3 to 1.7 | 5.0 to 7.4 | 1,580 to 1,690 | 5.3 to 5.6 | No |

## Decision

Packs accumulate while one prepare executes and another waits, because they would only queue behind those. The rule counts jobs on the workers, not
unexecuted ops, so a prepare that must commit first delays nothing. It ends at 256 KiB, so that high rates still fill all three stages.

The apply thread polls for at most as long as it has just worked, and at most 0.5 ms. A light load therefore pays almost nothing.

## The CPU of the disk's interrupts

Both changes ended the seconds at 17 ms, but several seconds in a row still had a p50 of 4 ms. The last CPU takes all interrupts of the disk, and had eight times the softirq time
of another. Since [3040](3040-tail-of-the-on-sale.md) the benchmark's replicas share it, and a thread that never sleeps does not move. That is the likely cause; the thread's CPU was not recorded.
The benchmark now sets `pin_execution` if the replicas share at least 3 CPUs each. In version 0.3 each had 3 of its own, without the last one.

One quiet run each, in a row on one host, with phases of 5 s. In the two other rounds the host took 14 to 58 CPU-seconds per run.

| | p50 / p99 ms | Mean wait for execution, ms | Replicas, µs per request |
| --- | --- | --- | --- |
| Version 0.3 | 2.24 / 4.0 | 0.03 | 11.0 |
| 8c76ac9b | 3.53 / 19.6 | 0.81 | 14.5 |
| With profile-guided optimization | 3.47 / 10.9 | 0.48 | 14.7 |
| With `pin_execution` instead | 2.51 / 10.2 | 0.08 | 15.9, including the polling |

## A bug that the new timing exposed

Seed 25 of `TestUpgradeFromThePreviousRulesUnderFaults` stopped taking checkpoints. Each checkpoint under rules version 3 had doubled the primary's retry interval, which only
a confirmation resets. If that primary had skipped the last such checkpoint, the first one after the upgrade waited for up to 60 s. Those checkpoints no longer count.
