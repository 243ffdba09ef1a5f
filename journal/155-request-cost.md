# Bounding the cost of a request

## Problem

One request of 64 linked `create_section` events (1,048,576 seats, row length 1) took 8.8 GiB and 29 s: each row start was one
entry in the chain's undo log. Failing chains with `lookup_availability` recounted a section for each chain during a mass expiry
(2.8 s). Rolled-back best available chains from 16 sessions raised the others' median to 556 ms, with no scan at all: 4,096 events
of 64 seats in flight per session are simply that much work. Admission counted bytes, and equal bytes differ a thousandfold in time.

## Options

| Option | Result |
| --- | --- |
| Make every event cheap enough | 20 ms for 64 x 64 events is 4.9 µs each. A linked hold of 64 seats alone takes more. |
| A static worst case per event, at the gateway | The worst case of one best available hold is 4 ms, on the largest section. Charging that would leave an ordinary server 4 requests in flight. |
| Replies report their work, and the gateway throttles | It bounds nothing for a first burst, and changes the result packs. |
| `busy` from the executor | Admit has advanced the session, several prepares before Apply knows the cost. |
| A budget per prepare | 64 requests can be in 64 prepares. |
| **Weights at the gateway for what the event shows; a metered budget for what depends on the state** | Chosen. |

The gateway only delays, so it takes all that it can see: events, seats, chains, transfers, new sections. Its limit is the weight of
the `pipelined` workload's full window, which is therefore not throttled. The state machine meters the *scans*. Each request has an
allowance that covers a 65,536-seat section, and beyond it all requests share a debt that logged time repays. An event is estimated
only once the debt is at its limit, so the hot path has one comparison. Administration has a budget per request instead, and the
gateway admits one at a time: with a debt, a script that resizes large sections in a loop would have been rejected.

A rejection is a poor answer, so the scans were first made unrepeatable. A chain does its recounts and expirations before its undo
log starts, and what an attacker causes is then work that the next honest request would have needed.

Row starts are now computed per group of 64 seats, ranges take one undo entry, and a range that was zero takes no copy. That is the
same code for `RulesVersion0`, so a log that holds the fatal request replays in milliseconds. A section that moves leaves its old
slots to the background reclamation (journal 156).

## Figures

`BenchmarkWorstRequests`: thread CPU time of what a gateway admits from one connection, in a fresh process state, on a machine at a
load of 13 to 50.

| Requests | First version | Now | What changed |
| --- | --- | --- | --- |
| 64 linked largest sections | 2.6 to 3.7 ms | 4.3 ms | |
| Linked growth of 1,000,000-seat sections | 15.7 | 4.2 | The budget went from 8 to 6 million units: one move per request |
| Linked removal of a million blocked seats | 72 | 13.6 | See below |
| Linked `delete_show` of 65,536 sections | 2.1 | 2.2 | |
| Availability of 32 largest sections in a mass expiry | 6 to 8 | 12.6 | Noise of the host |
| Failing searches in the same state | 4 to 8 | 11.0 | The same |
| Rolled-back best available chain | 8.5 to 10 | 6.3 | |
| Lookups in 576 scattered reservations of 256 seats | 34 | 7.4 | The first walk of a large reservation is metered |

Three replicas as real processes on the same machine (load 36 to 45), each attacker with 64 requests in flight, four runs. The table has
the latency of another session's lookups in ms.

| Attack | p50 | p99 |
| --- | --- | --- |
| None | 1.7 to 2.2 | 5 to 10 |
| Rolled-back best available, 1 session | 2.5 to 3.3 | 7 to 14 |
| The same, 16 sessions (was 556) | 6.1 to 8.6 | 11 to 28 |
| Linked `create_section` (killed all replicas) | 3.2 to 4.1 | 7 to 12 |
| Linked `set_capacity` | 4.7 to 7.2 | 12 to 18 |
| Failing availability chains while 2 million holds expire | 1.8 to 2.1 | 8 to 13 |

Single requests took 30 to 190 ms. In the one run with the replica's histograms, the late ones were slow syncs beside a checkpoint,
and no execution under attack took more than 33 ms. The early ones are the first write to fresh huge pages of this virtual machine: the first
plain hold of a cluster takes 4 to 75 ms with and without this change.

`BenchmarkOnSale` of the executor, three alternating runs: 105 to 149 ns per event in Apply before, 96 to 142 after.

## Searching for cost

`FuzzRequestCost` ran 4,276 inputs of up to 768 requests without exceeding a bound. It can only find work that is counted, so a
temporary search also measured the CPU time of 28,000 random bursts of the weight that a gateway admits, on 11 of the largest sections.

- The worst, at 70 to 140 ms, all had `set_seat_label`. The table of slot labels was not prefaulted, so each label in another section
  faulted in a huge page, which takes 0.1 ms on recycled memory of this virtual machine and 12 ms on fresh memory. It is prefaulted
  now once a label exists, and so are the search hints.
- The next, up to 78 ms, look like the same faults in a table's first use, such as the first refund of a cluster. They remain.
- Among 6,128 bursts without a page fault, p99 was 13 ms and the worst 21 ms: scans at about 3 ns per seat. The shared budget then went
  from 4 to 2 million units. The figures above are from before that change.

## Wrong guesses

- The 72 ms looked like the copies of `append`. Growing the buffer fourfold left 38 to 75 ms. It was page faults of the Go heap, and the
  undo log is now in a mapping with huge pages.
- I first left the walks of a reservation to the gateway's weight, as at most 256 steps. A step that misses the cache took 230 ns.

## Further cases

- A pool that was empty during a long lag of the sweep did not advance its time of refresh. Its next refresh probed every second
  since the oldest deadline: 31 million after a year.
- Each due ticket asked whether a live hold retains it, by a walk of its reservation: 32,000 steps for one lookup, 16,000 for one hold
  of 64 seats, and 500,000 for one sweep. The answer is cached, left to the sweep, and charged to the sweep's budget.
- A customer at the limit expired all 1,024 due tickets, in every failing chain. It now stops when the order fits.
- Shrinking a section unblocked up to a million seats one undo entry at a time.
- `set_customer_limit` recounted every section of a show. Growing a show's section indexes moved up to 65,536 entries.
- The importer sent up to 64 resizes in a request. It now sends a large one alone.
- HTTP requests have no connection, so the heavy ones share one budget per gateway loop.

Not bounded: the limit is per connection, so many connections add up (0.4 ms each for the chains above). Hash chains rely on the
cluster's seed. A write to a chunk that a running checkpoint has yet to copy costs about 15 ns more per element.

## Tests

`FuzzRequestCost` asserts on units: scan work per request and per burst, list steps per event, and bytes of undo log.
`TestLinkedCreationOfTheLargestSectionsIsCheap`, `TestResizingStaysWithinTheAdministrationBudget`, `TestFailingChainsDoNotRepeatARefresh`,
`TestScansBeyondTheSharedBudgetAreRejectedUntilTimeRepaysIt`, `TestPoolRefreshAfterALongOutageProbesNoIdleSeconds`,
`TestExpiryOfAFullReservationIsLinear`, `TestAdmissionCountsTheWeightOfRequests`, `TestHeavySubmissionsWaitAndLightOnesPass`.

The simulator's scenario for F3 needs 5,000 requests of 100 administrators in one prepare, and some of its random events are
`set_capacity`. It sets `MaxInFlightWeight`, as it already set the pack size and the fill delay.
