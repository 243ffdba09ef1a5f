# 010: Page faults

## Problem

Short runs of `on_sale` had a p99 of 10 to 15 ms and full ones 21 to 25, and some runs began with a second or two at
1,000 ms. Entry 005 had guessed at page faults and could not show them.

## Method

Temporary code logged each loop iteration above 1.5 ms with its thread's CPU time, faults and context switches. A
system-wide `perf record -k CLOCK_MONOTONIC` then gave the stacks inside exactly those intervals. Every earlier attempt had
compared p99 between runs, where the host's noise hides anything below a factor of two.

On this virtual machine the first write to a 4 KiB page takes 3 to 20 µs, and to a huge page up to 8 ms.

| Stall | Cause | Change | Own gain |
| --- | --- | --- | --- |
| 32 to 34 ms on all three apply threads at the first checkpoint | The bitmap of saved elements lies behind each array, on a huge page that nothing had touched: five faults in one prepare | It is prefaulted when its chunks become dirty | The stall is gone from the traces |
| 200 ms per apply thread in the first second | When latency rises, each session needs a reply segment. The prefault margin was 1,024 segments, and queued behind 150 MB of snapshot buffers | A margin of one segment per four sessions; arrays go before snapshot buffers; a large inventory prefaults its tables in advance | Those faults fell from 610 to under 50 ms, summed over the replicas; the first second's p99 did not move (1,106 and 823 ms against 1,065 twice) |
| Replica loops for 10 to 140 ms in the first two seconds | The Go heap grows by 256 MiB before its first collection. Each new arena also needs `mmap`, which probably waits for the prefaulter's `MADV_POPULATE_WRITE` | A replica with 128 sessions prefaults its heap, and so does the generator. `bench` waits until the nodes' RSS is stable | First second's p99 44 and 160 ms on the same busy machine; 5 to 20 ms on a quiet one |
| Gateways allocated steadily | Each pack enlarged one of the pooled 512-byte output chunks | A write of 4 KiB or more goes straight to the socket | 120 ms of faults in the first second, over all gateways; not timed alone |

The stalls feed each other: a backlog needs more memory in every process, which takes more faults. That is why removing
one cause showed nothing, here and in entry 005.

A store that replays the change feed never takes a snapshot, yet prefaulted up to 288 MiB of buffers for one. It no longer does.

## Cost

A replica with a large venue and many sessions takes about 700 MiB before the sale instead of during it. A small one is unchanged.
An idle replica repeats the heap's prefault each minute, because the runtime returns unused pages after a collection.
