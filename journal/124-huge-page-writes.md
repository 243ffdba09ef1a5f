# 124: Direct writes from huge pages

## Problem

With apply at 400 ns per request (123), a saturated cluster reached 2.2 million requests/s on tmpfs and 1.1 to 1.7 million on the
disk, where a sync took 3.5 to 6.7 ms. The virtio queue has 256 descriptors, and a request takes one for each physically contiguous
piece of its buffer. One 1 MiB write from the Go heap's 4 KiB pages therefore fills the queue that three replicas share.

## Probe

Three processes, `O_DIRECT` and `O_DSYNC`, 256 MiB each; MB/s in all, two runs.

| Write size | Buffer | Extending | Overwriting |
| --- | --- | --- | --- |
| 256 KiB | small pages | 832, 767 | 1,341, 1,364 |
| | one huge page | 847, 1,072 | 1,564, 1,919 |
| 1 MiB | small pages | 1,129, 1,435 | 1,565, 1,687 |
| | one huge page | 2,018, 2,025 | 3,015, 3,040 |

Entry 040 had tried this with 64 KiB writes, and rightly found nothing at that size.

## Change

The buffers of the log, the prefill and the checkpoint writer are aligned to a huge page and advised as such.

`pipelined`, alternating on an otherwise idle machine:

| | Small pages | Huge pages |
| --- | --- | --- |
| p50 / p99 ms at 1.6 million requests/s | 9.7 / 84, 16.9 / 153 | 5.1 / 28, 4.5 / 19 |
| Highest rate, millions | 1.50 | 1.47, 1.67 |
| Saturated, millions | 1.93 | 1.84 |

The gain in the cluster is far below the probe's, and only the first row shows it. That machine's disk was not the bound at
saturation. On the development machine, whose disk was, one pair of runs gave 1.13 and 1.34 million.
