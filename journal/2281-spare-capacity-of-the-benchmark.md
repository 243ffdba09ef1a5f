# 2281: Spare capacity of the benchmark

**Problem.** In `tour_flood` the generator lagged by 100 ms at p99, so the fans' latency said nothing about the cluster. `tour_pipelined` needs
3,000,000 requests/s and the replicas alone 6,000,000, with every answer checked.

| Cause | Change |
| --- | --- |
| An iteration took 64 arrivals, so a thread with over 64 clients wrote a packet for nearly each request | The limit counts the clients that write |
| 14 threads and 10 busy gateway loops left the replicas no CPU of their own, behind only 2 uplinks | Deeply pipelined load gets fewer loops, each with its own uplink |
| Bots shared threads and garbage collections with the fans | A flood gets its own workers |
| All queues doubled at once, and the pool of orders was copied | Blocks, and memory that is resident before the load |
| Each message that spanned two reads allocated a buffer | The loop keeps 16 spare buffers |
| The checker sorted the requests, and kept a map entry per held seat and consumer (34% of its time) | An array by position, and one by seat |

## Figures

Single runs on a quiet 32-core machine, with phases of at most 7 s, after the first change and a first form of the second (10 threads, 8 loops):

| | Before | After |
| --- | --- | --- |
| `tour_pipelined`, lag p99 at 1,000,000 and at 3,000,000 offered, ms | 24.8, 3.7 | 0.44, 0.63 |
| Its acknowledged requests/s, limited by execution | 532,000 | 653,000 |

The first guess for the flood, the limit of 64 arrivals, was not enough: without it the lag was still 95 ms, with 7 collections and 192,000 page faults.
The null server then answered 2,998,000 requests/s, at 3.3 µs each in the generator, but with a lag of 31 ms and 128,000 page faults: there every hold succeeds
and starts an order. So the generator now keeps 14 threads.

On a loaded machine, in three alternating rounds on one history, the checker took 275 to 353 ns per request with the sort, and 207 to 271 with the array. That is
4 to 5 million requests/s; above that, up to 16 million wait in its queue. Over 200 s and 12 million requests, the coordinator's peak RSS stayed at 169 MiB.

**Not reduced:** the 16 µs per request with 60,000 connections, half of which are system calls ([entry 071](071-generator-cpu.md)).
