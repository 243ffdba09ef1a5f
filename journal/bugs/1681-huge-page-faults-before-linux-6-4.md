# 1681: Before Linux 6.4, creating a large venue could cause a view change

**Found by** reading, as the remainder of [entry 450](../450-mmap-lock.md).

**Cause.** On those kernels each page fault holds the mmap lock. The fault of a huge page can take over 10 ms, and an event loop that grows the heap
waits for one at each `mmap`.

**Fix.** The arrays get no huge pages there, as with base pages above 4 KiB.

**Evidence.** No such kernel was run, so the view change itself was neither shown nor seen to be gone. On Linux 7.3, a probe populated 2 GiB with one
`MADV_POPULATE_WRITE` per page, which holds the same lock. Another thread made five `mmap` calls per iteration. The machine was overloaded.

| | Huge pages | Small pages |
| --- | --- | --- |
| Mean CPU time under the lock, ms | 0.12; 5.1; 1.1 | 0.007; 0.007; 0.006 |
| Longest iteration, ms | 8; 1,099; 792 | 18; 29; 42 |

**Cost,** only before 6.4. In two pairs of `BenchmarkOnSale` on that machine, with and without `setarch --uname-2.6`, the execution of an event took
200 to 234 ns instead of 112 to 137 with 60,000 sessions, and 317 to 450 ns instead of 145 to 155 with 250,000. An older kernel with a backport of the
locks per mapping pays that too.

**Test.** `TestHugePagesAreDisabledIfFaultsHoldTheMmapLock` reads the flags of the mapping under each release, and fails without the fix.
