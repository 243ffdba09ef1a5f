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

## Costs

- The last replica's checkpoint is durable up to 2 s later, which a restart replays in about 0.4 s.
- A replica that waits for its turn skips a requested checkpoint. That ends its wait, and the request is repeated.
