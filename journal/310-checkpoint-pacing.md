# 310: Pacing and staggering checkpoints

At the on-sale's peak all replicas take a snapshot every 6.6 s. Each copied its 200 MB in one burst, and then wrote
about 50 MB in 0.8 s, all at the same time. A thread that wakes on the CPU of the copy can wait for a tick of 4 ms.

## Options

`deployed` on 32 cores, with the variants alternating in one run and one checkpoint per phase. Cells are p99 / p99.9 in
ms, and in parentheses the CPU-seconds that the host took in those 6.6 s.

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| No pause | 13.9 / 19 (15) | 15.7 / 30 (2) | 7.5 / 12 (1) |
| A pause of 250 µs per MiB | 8.7 / 11 (4) | 8.0 / 14 (1) | 11.3 / 30 (1) |
| That, and the copies 100 ms apart | 16.7 / 41 (1) | 11.0 / 17 (1) | 68 / 83 (2) |
| That, and the writes 1.5 s apart | 6.1 / 9 (1) | 6.4 / 13 (0) | 54 / 65 (3) |
| That, and scheduler slices of 100 µs for the loop and the log | 5.8 / 9 (1) | 6.3 / 11 (0) | 23 / 45 (3) |
| A pause per 256 KiB, the writes apart, and those slices | 5.8 / 8 (1) | 5.8 / 8 (0) | 6.5 / 8 (4) |

Delaying the copy was the worst option. Until the small, hot arrays are copied, each write to them takes the undo log.

Checkpoints at different ops would stagger everything, but replicas could then compare no state hash, and those of
2924e55 would not follow. So the snapshot stays at one op, and only the writes are staggered.

The slices showed no clear gain of their own, as in entry [004](004-thread-placement.md), and were not kept.

## Each change's own gain

p99 in ms in six rounds of another such run. In the first the host took 2 to 19 CPU-seconds per phase, and then at
most 1. p50 was 2.3 to 2.8 ms in those five rounds, in every variant.

| | Round 1 | Rounds 2 to 6 | Their median |
| --- | --- | --- | --- |
| **As kept** | 33 | 7.6, 6.3, 4.3, 5.5, 5.2 | 5.5 |
| Without the pauses | 34 | 10.5, 11.5, 6.6, 11.9, 7.1 | 10.5 |
| Without staggering | 13 | 8.7, 8.1, 5.4, 5.9, 6.0 | 6.0 |
| Without both, with one log write and two prepares in flight, and small pages for the feed's writes | 15 | 7.6, 10.3, 10.8, 8.7, 7.3 | 8.7 |

The last row is no worse than the second, so [311](311-log-writes-in-flight.md), the deeper pipeline and the feed's
huge page show no gain on one shared disk. A third run, in which the host took 5 to 41 CPU-seconds per phase, had p99s
of 9 to 1,224 ms that followed the host and not the variant. **The target of 4 ms is missed:** most seconds have a p99
of 4 to 5 ms even without a checkpoint.

The pauses prolong the use of the undo log, so they stop while execution has a backlog. At 1.35 million pipelined
requests/s p99 was 12, 12 and 155 ms with that rule, and 10, 214 and 213 ms without.

## Costs

- The last replica's checkpoint is durable up to 2 s later, which adds an estimated 0.4 s to the replay after a restart.
- A replica that waits for its turn skips a requested checkpoint. That ends its wait, and the request is repeated.
