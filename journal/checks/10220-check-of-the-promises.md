# 10220: Promise check of version 0.7

A model-run check by a tester who wrote none of the product's changes. It found no loss and no wrong answer, two mistakes in the checker, and three new parts that no run reached.
The runs had 3 to 9 cores of a busy machine, and up to six shared them. None had 32 cores.

## Two failures of `striped_feed`

1. **The model was wrong.** A void rejects an exchange at its confirmation. That rejection is [final](../../docs/reference/reservations.md#rejected-confirmations) like any other, so the redelivery
   gets `reservation_ended` at its first event. The inventory and the reference model record it, and the checker's model did not.
2. **The scenario was wrong.** Its writers keep 256 of the largest requests in flight, and it waited for a cluster without an overload meanwhile. On the same 3 cores, ad0ee9df reported that overload
   in a wait of over 10 s, and 7aff9772 in one of over 40 s, in one run each. The scenario now accepts it during the flood, as the other floods do, and still requires a healthy cluster afterwards.

The first guess was that the new overload report fires too easily. At 4b3541f7, none of 70 statuses had it during ten pauses and slow links at 4,000 requests/s.
In `overload` the last status with it came about 1 s after the flood.

## What the check did not reach

| Promise | Why not | Now |
| --- | --- | --- |
| Equal results with parallel evaluation | Nodes had two processors, and so no worker. A request with a marker is never evaluated. | The scenario `evaluation`. With a wrong key for slots in the evaluator, it fails within 2 s with a state hash mismatch. |
| *Not applied* after `Packlog-Timeout-Ms` | No caller sent the header. | Every second iteration of the HTTP clients does, and in `shedding` eight callers state 4 to 256 ms. |
| A client's order with priorities | A request with a marker is never urgent. | In `shedding`, about 500 releases per run follow their holds at once, and must not pass them. |

No bug was injected for the last two. `outcome` and `at_most_once` already covered the requests of Go clients that are shed or dropped.
Still not checked: urgent calls that pass concurrent ones, the voids of an HTTP 404, and whether a subscription leaves a lagging replica in time.

## Runs

61d2cbdb changed the rules of payments and the model. b7b3d973 and 0fb8f465 include it.

| Run | Commit | Result |
| --- | --- | --- |
| `striped_feed`, `overload`, `spooled_catch_up` three times | ad0ee9df | passed |
| `striped_feed` | 7aff9772 | **failed** by mistake 1 |
| `overload`, `shedding` | 7aff9772 | passed |
| `evaluation`, `shedding` | The draft of e0a27bad | passed |
| Each of the 22 short scenarios | e0a27bad or b11a2803 | passed |
| `spooled_catch_up` three times | b11a2803 | passed |
| `.ci/promises`, seeds 1, 11 and 15 | e0a27bad | passed |
| Seeds 5, 7, 9, 12 and 13 | b11a2803 | passed |
| Seeds 2, 3, 4, 6, 14 and 16 | 4b3541f7 | passed |
| Pauses and slow links; `overload`; `go test -race` with plain nodes | 4b3541f7 | passed |
| Seeds 8 and 10, and again 1, 11 and 13 | b7b3d973 | passed |
| `TestRandomFaults`, `TestScenariosWithForks`, `shedding`, `striped_feed` | b7b3d973 | passed |
| `go test` with the race detector in the nodes too | b7b3d973 | passed |
| `evaluation` four times, once with the race detector in the nodes | 0fb8f465 | passed |
| `shedding` six times, `spooled_catch_up`, `go test` | 0fb8f465 | passed |

## The bound on memory is close

A flood fails at 1 GiB in one node. `shedding` peaked at 671 to 898 MiB. `spooled_catch_up` peaked at 740 to 920 MiB, and at ad0ee9df at 810 to 883 MiB. A flood of 14 MiB already
reaches 626 MiB, and the collector's documented headroom is a large part of that. The bound is unchanged.
