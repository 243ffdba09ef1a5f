# 10021: Calls with timeouts, and how they are checked

**Problem.** The generator's callers never gave up, so the benchmark could not show an overload that sustains itself: callers time out, repeat their calls,
and the cluster executes work that nobody awaits. `surge.json` needs such callers, and every answer must still be checked.

## The record of an attempt

| Option | Result |
| --- | --- |
| One record per call, with an unknown outcome if an attempt timed out | Wrong for binary clients: each attempt has its own sequence, and may execute at its own position. It is right for an HTTP write, whose attempts share an idempotency key. |
| One record per attempt, unknown at its timeout | Every show becomes uncertain at once, so no search or count is compared with the model any more. Not built. |
| **One record per attempt, which waits 5 s for its late reply** | The checker replays the late result like any other, and the metrics skip it. In a scaled surge against the gateway of 0.6, 3,356 of 1,151,207 requests stayed unknown. |

A gateway that drops an abandoned copy sends no late reply. With the first such gateway, 39,127 of 901,661 were unknown. The searches of those shows are then
only checked for their seats, adjacency and price level. A gap-free range of positions would prove that such an attempt was never applied; that is not built.

A retry that gets `repeated` or `already_applied` is an observation: the seat must be held or sold by its reservation, through a recorded or an unknown attempt.

## The queue

The first version kept arrivals without content, as the other workloads do. But the public client orders its queue by each call's events,
so a call with a timeout is now built at its arrival, and waits in `clientcore.Queue`. That costs about 500 bytes per waiting call.
Its customer is drawn only at its submission, because the checker follows each client's customers in the order of its requests.

An HTTP client keeps its one connection and a FIFO queue. A confirmation can therefore wait there for all attempts of an earlier hold.

## `late_execution_fraction`

| Option | Result |
| --- | --- |
| The replicas' request count minus the acknowledgements | Samples 100 ms apart err by about 1% of a phase, which is the criterion's bound. Not built. |
| Late replies, plus every gap between positions | 0.0079 in a phase without any timeout: the gaps were the gateway's lookups of labels. |
| **Late replies, plus the gaps that requests with unknown outcome can explain** | 0 in that phase. After many unknown outcomes, lookups of labels still count, so it errs upward. |

Those lookups come only from HTTP requests with an invalid event: a run without any had no gap. In `surge.json` they add up to about 0.005, which is half of its criterion.
Subtracting an estimate could hide late work, so the metric stays an upper bound there.

An HTTP write whose first attempt timed out, and whose retry gets the stored result, does not count as late. The history cannot tell which attempt executed.

## What the checker had assumed

- **That a reservation's seats change in ascending order.** A retry may hold a seat that its first attempt found taken, and the feed lists a whole reservation's seats
  oldest first. The first scaled surge failed check 6 for that. Once a retry has found an earlier attempt applied, any order is accepted within that reservation ([10230](checks/10230-check-of-the-changed-tests.md)).
- **That all holds of a reservation expire together.** With retries and second shows, `hold_expired` proves only that the earliest has expired, and a release may free some seats and find others expired.

## The first runs at full size

One run each on a quiet 32-core machine at d083f35a, which had the first version of deadlines and shedding. Neither had a violation.

| Profile | Acknowledged/s in the surge; its worst second | Late | `after`: acknowledged/s, fraction, p99 | Gateway CPUs in use |
| --- | --- | --- | --- | --- |
| Default | 74,600; 40,900 | 0.020 | 79,100, 0.932, infinite | 2.0 of 2 |
| `replica_bound` | 158,300; 44,900 | 0.073 | 107,500, 0.999, 569 ms | 6.1 of 10 |

Both surges exceed twice the capacity. Checkouts are calls of their own, so they add to the rate: about 45% in the steady state by the file's fractions, and more for 6 s after the surge.

`surge.json`, `catalog.json` and `tour_2m.json` needed no correction. `catalog.json` with a fifth of its catalog ran in 126 s, with no violation. 119 of its 300,000 lists were answered,
because each scans all reservations. They occupy the readers' connections, so the other reads failed too. Each list logs a lookup, and the file has no archive, so check 2 is `not_tested`.
