# 450: The mmap lock and the view change at venue creation

## Problem

Fresh clusters on separate machines changed their view while the benchmark created its venue, after a pause of the primary's event
loop of 44 to 66 ms ([304](checks/304-runs-on-separate-machines.md)). The loop executes nothing, so [278](bugs/278-reasons-for-view-changes.md) had
expected that to be over.

## Cause

Temporary code logged each long iteration, and `perf record` took the stacks of a replica's context switches. The loops were not in
page faults. They slept in `rwsem_down_write_slowpath`, mostly under the `mmap` by which the runtime grows its heap, for 8 to 24 ms
at a time and several times per iteration. `recvmmsg` and `accept4` queued behind those writers.

The holder was the prefaulter of [010](010-page-faults.md). `MADV_POPULATE_WRITE` keeps the mmap lock for a whole call, and one huge page
that the host has not backed takes 10 to 12 ms. A venue of 10 million seats keeps it busy for over 0.6 s, just while the heap is new and
grows. Memory that another process has freed in the last seconds is fast, which probably hid the fault in the back-to-back runs of 278.

## Options

| Option | Verdict |
| --- | --- |
| Smaller calls | A call already covered one huge page. |
| No huge pages for the state | Not tried: execution depends on them. |
| A write in user mode, which locks only its mapping from Linux 6.4 | The runtime cannot preempt a fault, so a collection would stop the loops and wait for it. |
| **The same between `entersyscall` and `exitsyscall`** | Chosen. The write is an atomic addition of 0, which the concurrent writer cannot observe. |

## Gain

The longest iteration of one replica's loops from the creation of 10,000 sections to the end of a short sale, in ms. Each replica had 4 CPUs of an
otherwise idle machine, and the runs alternated.

| | Run 1 | Run 2 | Run 3 | Run 4 |
| --- | --- | --- | --- | --- |
| `MADV_POPULATE_WRITE` | 6 | 57, and a view change | 95 | 74 |
| Writes in user mode | 5 | 4 | 4 | 5 |

Before Linux 6.4 every fault takes the mmap lock, so the state has no huge pages there ([1681](bugs/1681-huge-page-faults-before-linux-6-4.md)).

## After a restart

Loading a checkpoint had paused the loops too. Cells are the longest iteration of any of three replicas that restart together, in ms.

| | Idle machine | Busy machine |
| --- | --- | --- |
| `MADV_POPULATE_WRITE` | | 39, 13, 29 |
| Writes in user mode | 4, 6, 7 | 18, 10, 13 |
| Also for each chunk before its load (bcf4036) | 7, 5, 7 | 18, 42, 9 |

The last row was meant to keep a collection from waiting for the loaders' faults. It gained nothing, and was removed.
