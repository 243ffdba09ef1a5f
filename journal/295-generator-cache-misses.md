# 295: Cache misses of a datagram client

## Problem

The generator limits the on-sale's rate (entry 293), and spent 40% of its time outside system calls.

## Each change alone

12,000 clients sent 120,000 requests/s from 4 threads to 2 gateway loops, on a busy machine. A cell is the time of the affected
functions as a percentage of the process's time in system calls, in three alternating rounds.

| Change | Functions | Before | After |
| --- | --- | --- | --- |
| **The last reply stops the probe timer** | Probe scan | 6.3, 7.6, 8.3 | 1.7, 2.6, 5.7 |
| **Prefetch one pointer at a time, down to the request's events** | Input and its prefetch | 28.8, 27.2, 23.8 | 22.5, 22.5, 22.8 |
| The same in the gateway | Input prefetch | 4.9, 4.5, 4.3 | 3.7, 2.9, 2.2 |
| **Prefetch the clients of 16 due timers** | Session timers | 1.3, 2.2, 2.1 | 1.0, 0.9, 1.4 |
| Prefetch only the used 8 of the cipher's 12 cache lines; not committed | Its prefetch | 2.4, 2.7, 2.2 | 2.9, 3.3, 3.2 |
| Shared send buffers, commit abe3805; removed | The copy into them | 2.3, 1.6, 2.5 | 3.2, 2.9, 2.8 |

Prefetching the standby connection took `raiseEstimate` from 1.0% to 0.2% of the profile, in runs that did not alternate.

## Result

| Time outside system calls, divided by the time in them | Before | After, not alternating with it |
| --- | --- | --- |
| Generator | 0.65, 0.74, 0.72 | 0.58 to 0.65 in six runs |
| Gateway | 0.30, 0.35, 0.31 | 0.31 to 0.35 |

That is about 1 µs of the generator's 22, and within the noise of its total: 22.1 to 23.6 µs before, 21.5 to 22.9 after.
The gain is the benchmark's. The gateway's total did not change measurably: three quarters of it are system calls, and
encryption is a quarter of the rest.
