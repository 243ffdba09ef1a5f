# 315: The pipelined rate with one uplink per gateway

**The target of 2.5 million requests/s is missed.** Saturated, `pipelined` gets 1.6 to 1.7 million.

## Roofline

| Bound | Per request | Ends at, millions of requests/s |
| --- | --- | --- |
| The [uplink](300-one-uplink.md) of one gateway process | About 1 µs | 1.0 |
| The apply thread, alone on a faster host | 414 ns | 2.4 |
| The same in a running cluster | 467 ns | 2.1 |
| The primary's loop there | 420 ns | 2.4 |

With one gateway process of eight loops every variant saturated at 0.87 to 1.06 million, on a host without AVX-512. Encrypting and sending three
copies is 65% of the uplink, merging groups 13%, results 13% and compression 7%. Removing all its copying would thus
gain a fifth; more needs the links on other threads, which was not built. The benchmark now starts one gateway process
per 650,000 requests/s for such clients. That is a change of the benchmark, and the limit of a process remains.

With four or eight gateway processes, requests wait for execution.

## Attempts

| Attempt | Own gain |
| --- | --- |
| Profile-guided optimization | Apply took 86 to 89 instead of 90 to 96 ns per event. Not kept: 4% does not justify a profile that ages in the repository. |
| Four log writes in flight instead of one | p99 at 1.7 million: 230, 81, 81 against 247, 133, 228 ms. The saturated rate is the same. |
| Four prepares in flight instead of two | The same three against 211, 91, 333 ms |
| Staged execution from a backlog of 128 KiB | 324, 134, 848 ms. Not kept. |
