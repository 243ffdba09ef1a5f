# 293: The gateway's CPU time, and the highest rate

## Problem

A gateway spent about 4.6 µs per request outside the kernel, half of it on cache and TLB misses.

## Each change alone

Three gateways of one run had different variants, so that they shared the machine's noise. Cells are the time outside
the kernel divided by the time in it, one figure per gateway, at 50,000 requests/s each.

| | |
| --- | --- |
| Huge pages for the heap | 0.47, 0.43, 0.53 |
| Without them | 0.59, 0.59 |
| With them, but without prefetching the cipher's state | 0.55 |
| With them, and the send buffer also prefetched on input, as before | 0.51 |
| **With them, and output state prefetched in groups of 16** | 0.46, 0.38; no difference in two later runs |

So the reflection that finds the cipher's state stays. The groups stay because they are simpler than the pipeline that
they replace.

## Batches that follow the load

Commit 92066be multiplied the coalescing interval and the replies per iteration by up to 5 while a loop was over 70%
busy. It was compared on 32 cores with 60,000 clients, in three alternating pairs. The host took 17 to 131 CPU-seconds
from the runs of the first two, whose p99 at 650,000 requests/s was 2,994 and 2,275 ms without the changes, and 439 and
375 with them. The quiet pair, as gateway µs per request; p50 / p99 in ms:

| Requests/s | Neither change | Huge pages and larger batches |
| --- | --- | --- |
| 400,000 | 16.4; 2.5 / 4.2 | 15.5; 2.6 / 4.5 |
| 550,000 | 14.5; 3.4 / 47 | 13.7; 5.6 / 65 |
| 650,000 | 13.9; 18 / 234 | 13.1; 10 / 168 |
| 750,000 | 13.1; 123 / 664 | 12.1; 112 / 629 |

The gain is as large at 400,000, where the loops are 62% busy, so it is that of the huge pages. A busy loop's batches
grow by themselves, and the rule raised the median at 550,000. It was removed.

## The benchmark's own limit

The generator takes 20 µs per request, 58% of it in the kernel and the rest spread evenly, so 12 threads end at 600,000
requests/s. It now gets 14 of 32 cores and the gateways 10, as in all runs above, and huge pages, which were not timed
alone. At 650,000 its threads are 92% busy and lag by 78 ms at p99.

A p99 of 20 ms at 650,000 requests/s was not reached. At 550,000, p99 was 9 to 10 ms from 2 s after the step.
