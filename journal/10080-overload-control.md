# Overload control for callers with timeouts

## The problem

Release 0.6 bounded every queue and dropped nothing. That suits callers that wait forever, and the benchmark had no others. 1,000 Go clients with a timeout of 1 s and two
retries got nothing for 44 s after an overload of 5 s, while the cluster executed 31,000 requests/s for callers that had gone. A client freed the slot of an abandoned request
at once, so its window bounded nothing, and the gateway read the growing backlog oldest first.

## The design

| Part | Where |
| --- | --- |
| A request carries its remaining time and a priority, and a reply the gateway's queue delay. They fit into header fields that 0.6 ignores, so nothing is negotiated and no frame grows. | `wire` |
| The gateway keeps reading a client that waits for its turn, and drops expired and abandoned frames. It logs the survivors with the *latest* lowest unanswered sequence, or they would all be gaps. | `backlog.go` |
| A client that is seen to abandon requests gets turns that cover its whole window. | `scheduler.go` |
| The least limit of the light lanes yields to a standing queue before the state machine. | `light_limit.go` |
| A client's congestion window keeps its calls in its own queue, where a confirm can pass them and a failure is *not applied*. | `clientcore` |
| Holds and lookups are refused after a part of their timeout, in both queues. | `Priority.GetMaxWait` |
| A confirm lends its priority to up to 8 requests before it in its session. | `backlog.go` |

## What each part gains

`recovery_test.go` in `internal/gateway` runs the real client core, or a model of the client of 0.6, against the real gateway and a primary of 10,000 requests/s, in simulated
time. 250 clients offer 250% for 4 s and then 60%, with a timeout of 1 s and two retries. *Late* is the fraction of the executed requests that reached no caller. *After* is the
fraction of successful calls 2 to 3 s after the overload. Each row removes one part.

| Without | Late | Confirm p50 / p99, ms | After | Client of 0.6: late | After |
| --- | --- | --- | --- | --- | --- |
| (nothing) | 0.000 | 44 / 154 | 1 | 0.06 | 1 |
| Reading ahead | 0.000 | 47 / 193 | 1 | 0.83 | 0 |
| Long turns | 0.000 | 44 / 154 | 1 | 0.60 | 0.72 |
| The yielding light limit | 0.000 | 77 / 190 | 1 | 0.53 | 0.90 |
| Lending the priority | 0.000 | 47 / 193 | 1 | 0.06 | 1 |
| The congestion window | 0.002 | 515 / 960 | 1 | | |
| Early refusals | 0.35 | 43 / 153 | 0.93 | | |
| All of the gateway's parts, as during an upgrade | 0.30 | 805 / 2,710 | 0.99 | 0.84 | 0 |

## Wrong guesses, and options not taken

- **Dropping abandoned frames is not enough for a client of 0.6.** The oldest frame that it has not abandoned is about to be, and a session cannot skip it. A turn of five
  requests therefore served only doomed ones. A turn of the whole window serves requests of all ages.
- **The queue was not in the gateway.** Light connections may have 262,144 units in flight per loop, so that bots cannot starve them. Ten loops of light clients thus put a third of a
  second of work before a slow primary, where nothing can be dropped or passed. Total latency cannot control that limit, because a slow disk must not shrink it. The wait for the
  state machine can.
- **A quarter of the timeout was too long.** With 3 s, three attempts took 2.25 s, and calls still failed 2 s after the overload. A fixed 250 ms would instead fail a batch job with
  1,024 goroutines that 0.6 merely slowed down. Hence the three segments of `GetMaxWait`.
- **Newest first,** as in the prototype, cannot tell a retry from a new call, so the retries of an overload compete for three timeouts. Early refusals end them within a second, and
  the queue stays first in, first out.
- **Early refusals began too early.** After a stall of 3 s at 22,000 requests/s with timeouts of 3 s, 24,600 calls failed, and none with the client of 0.6, whose backlog drained in 1.3 s. Now
  the first half of a timeout, up to 1 s, does not count, and 5,100 failed. That remainder is the price of recovering within 2 s from a backlog that does not drain.
- **Refusing the holds before a confirm** would free it at once, but the gateway cannot know whether they belong to the same reservation. Lending the priority reorders nothing.
- **A send timestamp** would measure the wait in sockets exactly, but a suspended client's clock would make all its requests look old. The gateway uses its own bounds of the
  arrival time. When only the upper bound says that a request has expired, it asks for a resend, which a client that has given up omits.
- **A stall is not an overload.** Refusing early during a failover would fail calls that were about to succeed, so only time with results counts. After 500 ms without one, requests
  stay in the gateway, where they can still be dropped.
- **One pause of a gateway's thread closed every window.** Each reply of a burst reduced the window to the falling load. On a host with 40% steal, 1,000 clients then had one request
  each in flight, and the cluster executed 10,000 requests/s where clients of 0.6 made it execute 27,000. Now only a loop delay that lasts 50 ms counts, and a window at most halves per round trip.
- **The first version hid the overload.** Once the windows hold the queue delay near 25 ms, a gateway that is short of CPU has no waiters, and `status` would say `healthy` while the clients refuse
  most calls. The detector now counts the replies that shrink a window.

## On real processes

Three replicas shared one CPU and a gateway had one, on a busy machine. 1,000 Go clients offered 18,000 to 22,000 requests/s and 18% more confirms, with two retries, and the replicas were paused for 3 s. Release 0.6 took 6 to more than 27 s to
recover from that with a timeout of 1 s. Each figure is one run, and gives the whole seconds from the end of the pause until no new call failed.

| Gateway | Client | Timeout 0.25 s | 1 s | 3 s |
| --- | --- | --- | --- | --- |
| New | New | 1 | 2 | 2 |
| New | 0.6 | 0 | 0 | 0 |
| 0.6 | New | | 2 | |

The gateway's core takes 0.70 to 0.91 µs per request without an overload (0.73 to 0.85 in 0.6), and the client's core 152 to 205 ns (146 to 182), in five alternating runs.

## On 32 cores

With phases of 3 s, two runs each, against the same build without reading ahead and without the yielding limit. In parentheses are the seconds that the host took.

| | Without | With |
| --- | --- | --- |
| `overload`, acknowledged/s | 506,000 (35); 645,000 (0) | 628,000 (0); 570,000 (9) |
| `tour_flood`, the fans' p99 in ms | 21.9; 19.4 | 16.4; 17.6 |
| Gateway CPU per request before the flood, µs | 23.6; 24.0 | 23.4; 23.1 |

**`surge` is missed in both profiles.** Each has one run, without a violation.

| | `single_machine` (0.7) | `replica_bound` (59) | Required |
| --- | --- | --- | --- |
| Worst second of the surge, acknowledged/s | 65,000 | 68,000 | 55,000 |
| Late executions | 0.017 | 0.035 | 0.01 |
| Confirm p50 / p99 of the services, ms | 204 / 881 | 144 / failed | p99 250 |
| Acknowledged after the surge; after the stall | 0.943; 0.971 | 0.975; 0.996 | 1 |
| p99 of the services after the surge; after the stall, ms | 983; 822 | failed; 716 | 25 |

What stands in the way:

- On two CPUs the gateway acknowledges about 89,000 requests/s, at 22 µs each. The checkouts of the surge come on top of the later 55,000/s, so it stays saturated after the surge, with 69,000 to 81,000/s and a median of 50 to 70 ms.
  In that run only HTTP calls fail at the p99 afterwards: 3,000 of their 44,000/s were served in the surge. Their callers queue behind one connection, where no refusal reaches them.
- A loop that is short of CPU reads its sockets in turn, so a confirm cannot pass there. A saturated datagram path also holds partial packets for up to 200 ms; its share was not measured.
- The surge of `replica_bound` falls from 230,000 to 70,000/s as the checkouts begin. The host took 28 s in that phase, so the cause is not established.

The load of the table above also ran there, four clusters at once, with 80,000 requests/s for 5 s and then 15,000/s. No new call failed from 1 s after the overload, or from 2 s with the client of 0.6, whose generator lagged by seconds.
**One stall run did not recover fully:** that cluster was already saturated before the pause, with 8,000 to 10,000 of 18,000 calls/s succeeding, and up to a sixth still failed 4 s after it. The one beside it served all 18,000/s of clients of 0.6.
An earlier run had the same asymmetry. Small windows send one request per packet, which may lower the capacity of a gateway or a client that is short of CPU; that is the next thing to measure.
