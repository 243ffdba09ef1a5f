# 040: WAL write mode

Every request waits for a log write on a majority. On one machine three replicas share one disk: a virtio
device with one queue, a write-back cache and no FUA, so a durable write is a write and a flush.

All figures come from a machine that other work kept at a load of 9 to 50. Runs alternate, and each cell lists
its runs. The p50 values are usable; the p99 values mostly show the other work.

## Direct or buffered, extending or overwriting

A probe with three writers, 64 KiB every 500 µs each (the on-sale's rate); p50 / p99 in µs.

| Mode | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Buffered, extending | 546 / 2646 | 528 / 1043 | 591 / 1131 |
| Direct, extending | 569 / 1519 | 491 / 1860 | 512 / 1368 |
| Direct, after `fallocate` | 467 / 1790 | 517 / 1772 | 553 / 1882 |
| Buffered, overwriting | 363 / 1650 | 333 / 2415 | 332 / 1952 |
| Direct, overwriting, `fdatasync` | 332 / 1594 | 416 / 1661 | 313 / 1945 |
| Direct, overwriting, `RWF_DSYNC` | 326 / 1595 | 397 / 2308 | 336 / 1503 |
| The same from a huge page | 315 / 1608 | 474 / 1691 | 306 / 1666 |
| The same beside a prefill in 1 MiB writes | 296 / 1930 | 291 / 2026 | 456 / 3735 |
| The same beside a prefill in 256 KiB writes | 303 / 989 | 278 / 851 | 470 / 3429 |

Overwriting saves about 180 µs; nothing else matters at this size. Direct I/O was chosen although it ties: it
needs one system call, keeps gigabytes of log out of the page cache, and a restart cannot mistake cached pages
for durable ones. The guess that a huge page would help, by shortening the scatter list, was wrong.

## Prefilling

A new cluster has nothing to recycle until it reaches its retention, which can be hundreds of gigabytes, and a
23 s benchmark never gets there. So spare files are filled with zeros in 256 KiB writes, at twice the log's
rate. That doubles the bytes written meanwhile, so it stops above 300 MiB/s, where bandwidth is what is scarce.

| p50 / p99 in µs, three `BenchmarkAppend` at once | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Extending | 404 / 789 | 459 / 1145 | 514 / 2526 |
| Prefilling | 310 / 1082 | 390 / 1122 | 947 / 8741 |
| Recycling | 311 / 625 | 298 / 641 | 526 / 3370 |

End to end, `trickle` had a p50 of 1.48, 1.58 and 1.66 ms with prefilling and 1.84, 1.90 and 1.48 ms without.
The gain is at low rates and in the median. At the on-sale's rate the p99 shows none, and whole on-sale runs
were too noisy to decide. `prefilledSpareCount = 0` turns it off.

## Writes in flight, and who submits them

A probe with three event loops; 32 KiB arrives every 250 µs at each, and all that has arrived goes into the next
write. p50 in µs from the arrival until the loop sees the completion, five runs.

| Writes in flight | Worker goroutine | Linux AIO from the loop |
| --- | --- | --- |
| 1 | 656, 926, 646, 604, 647 | 455, 721, 412, 388, 470 |
| 2 | 660, 774, 677, 548, 600 | 513, 342, 404, 365, 361 |
| 4 | 696, 603, 706, 592, 649 | 385, 366, 376, 359, 370 |

Several writes in flight gain nothing with workers and about 80 µs with AIO. They would also weaken the format:
a hole followed by a later write would no longer prove corruption (041). The log keeps one write in flight.

AIO saves about 200 µs, and `io_submit` takes 25 to 35 µs of the loop. The probe overstates the gain, since its
worker is woken through the Go scheduler and a replica's lane through an eventfd. In a replica, `trickle` had a
p50 of 1.48, 1.35 and 1.27 ms with AIO against 1.48, 1.58 and 1.66 ms (commit 441bdf9; entry 005 has the verdict). AIO can take only
overwrites, because ext4 performs an extending write inside `io_submit`. io_uring was not tried: it uses the same
completion path for direct I/O, and container runtimes often forbid it.

## Background writes

p50 / p99 in µs of `BenchmarkAppend`.

| Beside | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| A checkpoint at 256 MiB/s in 256 KiB writes, one replica | 665 / 3959 | 340 / 868 | 294 / 824 |
| In 64 KiB writes | 586 / 3146 | 290 / 658 | 236 / 521 |
| In 256 KiB writes, three replicas | 519 / 1456 | 576 / 1898 | 561 / 1635 |
| In 64 KiB writes, three replicas | 622 / 1508 | 568 / 1677 | 621 / 1438 |
| Archiving, unpaced in 1 MiB writes, one replica | 671 / 2521 | 271 / 1144 | 304 / 1143 |
| Paced at three times the log's rate, in 256 KiB writes | 756 / 3072 | 362 / 1053 | 333 / 910 |

Smaller checkpoint writes win alone and tie on a shared disk, where they quadruple the requests, so the size
stays at 256 KiB. Three simultaneous checkpoints on one disk add about 0.25 ms at p50 and 1 ms at p99. Pacing
the archive changes little.

## At peak load, with less noise

`on_sale` with pinned loops (entry 004), quiet runs only. The share is that of the requests that a gateway answers after more than 4 ms.

| | p50, ms | Share, % |
| --- | --- | --- |
| Prefilling and AIO | 2.39, 2.48, 2.48 | 3.2, 4.0, 2.8 |
| All segments filled before the run, AIO | 2.05, 2.08 | 3.5, 2.5 |
| Prefilling, no AIO | 2.40 | 2.4 |
| **Neither** | 2.75, 2.72, 2.58 | 1.4, 1.6, 1.6 |
| AIO on the primary too | 2.38, 2.22 | 5.7, 2.9 |

Both techniques lower the median and lengthen the tail. The sync of an AIO write runs in a kernel worker that is bound to one
CPU, which probably waits there behind an apply thread. Now AIO takes only writes up to 8 KiB, and prefilling stops above 24 MiB/s, so
a lone request keeps both. I had expected the prefilled log to be the best case in every percentile.

A checkpoint at 80 instead of 256 MiB/s gave p99 7.2 and 6.2 ms against 7.6 and 10.5. The rate is now what finishes in 2 s, between 64 and 256 MiB/s.
