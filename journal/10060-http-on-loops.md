# 10060: HTTP on event loops of its own

**Problem.** In an open loop, an HTTP call cost a gateway four times the floor of a minimal server, and a third of that was the waking and parking of threads.
[Entry 3062](3062-http-cpu.md) had rejected loops for a gain of 4 µs, but its closed loop hid the wake-ups. It also feared a second implementation of streams, limits and the drain.

## Options

| Option | Result |
| --- | --- |
| Handlers as coroutines of the binary clients' loops | A prototype took 73 instead of 109 µs per write, and raised the binary clients' p99. |
| State machines for the hot routes, with the old server for the rest | Two servers, and two implementations of each hot route. Not built. |
| **Loops of its own that own every socket, with one blocking interface for coroutines and goroutines** | Chosen |

A handler reads and writes a `loopStream`. On a coroutine a wait returns control to the loop, and on a goroutine it blocks. So the parser, the response writer and each route exist once.
A coroutine can change sides in the middle of a request: it yields, and a new goroutine resumes it. All rare paths therefore remain blocking code.

Only the routes that `IsNonBlocking` selects start as coroutines. The first observation of the request's context, a full socket and a read of a replica's state each leave the loop, so only a
wait that ignores its context could stall one. A library's handler always gets a plain goroutine: the runtime aborts if a coroutine switches with a locked thread.

The first loop starts with the first connection, and an idle one parks and releases its processor.

## Measurements

A probe offers 20,000 calls/s in an open loop over 1,500 TLS connections, to a gateway with four CPUs of a quiet 32-core machine. A write is a keyed `hold_in_show`, and a read gets cached counts.
Figures are the µs of the whole gateway process per call, in three alternating runs.

| | Write | Read |
| --- | --- | --- |
| 0.6 | 100.5, 108.3, 114.1 | 53.4, 58.0, 57.7 |
| Four loops, coalescing for 1 ms | 65.6, 73.3, 65.1 | 30.3, 36.3, 33.2 |
| One loop | 45.3, 46.5, 41.5 | 26.3, 28.1, 27.4 |

- **The number of loops matters as much as the loops.** Four loops wake four times as often, send four times the packs, and find their caches cold. So the count follows the load, and a connection moves
  when its next request begins. A fixed count would either waste that or limit the peak.
- **The count that follows the load** was measured on a loaded machine, with two CPUs, where 0.6 is cheaper too. A write took 40.5, 52.4 and 50.8 µs against 61.5, 64.0 and 68.8,
  and a read 23.0, 23.0 and 22.4 against 33.5, 33.5 and 35.1.
- **Coalescing for 1 ms instead of 200 µs** gained about 5 µs per write and 2 per read, in one run on a loaded machine with two CPUs (61.0 to 56.1, and 35.7 to 33.8; 0.6 took 68.9 and 42.3). It adds up to 1 ms in each
  direction. The interval grows with the connections, since a caller with few of them would otherwise lose throughput.
- **A saturated CPU gains nothing.** With one CPU, 0.6 served 24,600 to 27,400 writes/s, and the loops 25,100 to 29,200. A saturated process does not sleep, so only its user code is left: 21 to 25 µs.
- **Idle cost is unchanged:** 162 and 164 ms of CPU time in 3 s before and after some calls, against 168 and 151. At 50 writes/s both took about 525 ms, and the median was 3.6 against 3.1 ms (one run, loaded machine).

## What stands in the way of 30 µs per write

The kernel takes 16 to 21 µs, mostly in `sendto`. The user code has no function above 1.5%: it is the cache misses of the header maps, the contexts and about 30 calls between the parser and the gateway.
Only routes that decode into and encode from the loop's buffers remove them. They fit behind `IsNonBlocking`.

## Wrong guesses

- The pacer first took the age of a loop's input as its backlog. On a contended CPU that held the rate at its minimum. It now counts the requests of an iteration.
- The pacer's older signal, a granted request that has not started after 1 ms, did the same beside handshakes or coalescing, as soon as two credentials were active. It is gone.
- Prefetching a connection's state is kept without a measured gain of its own.
