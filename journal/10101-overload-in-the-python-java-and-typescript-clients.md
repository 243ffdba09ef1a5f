# 10101: Overload in the Python, Java and TypeScript clients

## Problem

With a timeout and two retries, no client recovered from a pause of the replicas. An HTTP attempt that timed out closed its connection, and all idle ones, so each retry cost a handshake at a busy gateway.
The TypeScript client freed the slot of an abandoned request at once.

## Decision

TypeScript has the policy of the Go client (docs/internals/client-policy.md). All its calls are ordered, so none passes another. Python and Java have a window of attempts (docs/guide/http-clients.md#overload).

| Choice in Python and Java | Alternative | Why not |
| --- | --- | --- |
| A FIFO queue that drops a call without enough time left | Newest first | By reasoning, not measured: a closed loop with more callers than slots would starve the same callers until their timeout, and those expiries would keep the mode on. |
| A slot per attempt | A slot per call | Calls that sleep for `Retry-After` would fill the window. |
| The writes of a reservation run one at a time | Only keep their order in the queue | Two connections have no order, so a confirm could still pass its hold. |
| A refusal after half of the announced time counts as silence | Always wait for `Retry-After` | A failover would take two attempts and 1 to 1.5 s more. |
| At most one move a second for an overload | A move per refusal | The client would open a window of connections at every gateway. |

Abandoned writes need no count of their own: the next call first logs a fence, so in a stall new calls send only fences, within the window.

## Method

`BenchmarkRecovery` of `test/clients`: one client process, three replicas and a gateway with TLS. The gateway runs for 1 ms of every 15, so that the setup serves 1,000 to 1,500 calls/s. An open loop offers 60% of that, with two
immediate retries. For 3 s the replicas are stopped, or the load is 150%. Everything shared 3 cores and a disk of a machine with a load average of 30 to 65, and the measured capacity varied by 40% between runs.
**Each column is one run,** so only the difference between a collapse and a recovery is reliable.

A cell has the seconds until the last 250 ms in which over 5% of the new calls failed; 4 is the end of the observation. Where that exceeds 2, it also has the successful share of the calls that began 2 to 4 s after the fault.

| Client | Timeout | 0.6: stall | overload | Before change 3, nodes of 0.6: stall | overload | Before change 3: stall | overload | Final: stall | overload |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| TypeScript | 0.25 | 4 (0%) | 4 (0%) | 0.75 | 0.25 | 3.5 | 2.5 | 0.75 | 0.25 |
| | 1 | 4 (0%) | 4 (0%) | 0 | 0.25 | 3.75 | 2 | 0 | 0.75 |
| | 3 | 1.25 | 0 | 0 | 0 | 2.5 | 0 | 0 | 0 |
| asyncio | 0.25 | 4 (0%) | 4 (0%) | 3 (98%) | 1.75 | 3.75 | 0 | 0.25 | 1 |
| | 1 | 4 (0%) | 0 | 0 | 1 | 0 | 0 | 0 | 0 |
| | 3 | 4 (0%) | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Python threads | 0.25 | 4 (0%) | 4 (0%) | 4 (0%) | 4 (0%) | 4 | 4 | **4 (15%)** | **4 (0%)** |
| | 1 | 4 (0%) | 0 | 3.25 (81%) | 0 | 0 | 0 | 0 | 0 |
| | 3 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Java | 0.25 | 4 | 4 | 4 (61%) | 4 (42%) | 2 | 4 | **2.5 (93%)** | **4 (87%)** |
| | 1 | 4 | 4 | 0 | 0 | 0 | 0 | 0 | 0 |
| | 3 | 4 | 4 | 0 | 0 | 0 | 0 | 0 | 0 |

The third run did not record the share. Java of 0.6 is from an earlier setup (1 ms of 10, an overload of 200%), in which all four clients of 0.6 failed at 0.25 and 1 s. TypeScript has the same code in the last
three runs. In its bad one, the setup served less than the offered load for seconds; the cause may be the shared disk, or a window that shrinks at queue delays that only the gateway's pauses cause.

No reservation whose tries were all *not applied* existed afterwards, in a sample of up to 100 per case.

## What I had wrong

1. **TypeScript sent calls with a few milliseconds left.** When the window, not the gateway, is the limit, no reply signals an overload, and the queue grows until its head expires. One half second had 1 result. A call now fails
   unsent with less than a quarter of its timeout (at most 250 ms), and the worst half second had 510.
2. **A timeout closed all idle connections,** also if the call's deadline had shortened it to 100 ms. Now only a full silence timeout does. I did not measure this alone.
3. **The window grew fast only after a result within half of the attempt's own timeout.** With 0.25 s, that was below the round trip, so it stayed small. The threshold is now half of the silence timeout. During the overload,
   asyncio's results rose from 531 and 627 to 1,504 per second; Java's did not (330 and 564, then 379).
4. **64 callers do not measure the capacity.** The first overload of "150%" was served whole. It now takes 256.

## What stands in the way

The remaining misses saturate the client's own process. A failed try costs about 0.5 ms of CPU time with the test driver, and the retries triple their number. With 0.25 s, Python's up to 1,024 threads used 100% of a core, and a thread
that got a slot ran too late to use it. Java used 150 to 220% of the 3 shared cores. asyncio collapsed likewise at an overload of 200%, with a costlier driver, and I did not repeat that. Only a caller that delays its retries, or has more processes, avoids this.
