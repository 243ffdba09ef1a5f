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

Loops start with the connections, and an idle one parks and releases its processor.
