# Expiring a million holds at once

## Problem

An expired hold is free at once, for availability, pools and customer limits too. Freeing a ticket costs 30 to 60 ns even in a
favorable order, so a million of them in one prepare would stall every client for 30 to 60 ms. Most holds never expire, so the
timer structure should cost a hold and a release nothing.

## Options

| Option | Why not |
| --- | --- |
| Timer wheel of linked tickets | A release unlinks from two random neighbors: two cache misses per seat. Not built. |
| A counter per section and expiry second | One more random write per hold and per release. Kept for pools only, which have no slots to scan. |
| **Tree of minimums over the ticket table** | Chosen. A leaf bounds the deadlines of 16 tickets. A release leaves it stale, and the sweep corrects it when it is due. |

The sweep has a budget per prepare. While it lags, each rule catches up on only what it needs: a seat compares the expiry in its
slot; a section recounts its slots once per second; a pool pops its per-second counters; a reservation (at most 256 tickets) or a
customer at its limit (at most 1,024) expires its own tickets. When the root of the tree is in the future, all of that is one comparison.

Expiry times are whole seconds, rounded up, so that they fit the slot and a section recounts at most once per second.

Expired tickets stay in their reservation for an hour, so that a late payment gets `hold_expired`. A lossy cache of fingerprints
would be smaller, but its answers would depend on the sweep's progress and the reference model could not predict them.

## Figures

`BenchmarkMassExpiry`, one million holds in 1,000 sections, two runs on a shared machine:

| | Seated | Pools |
| --- | --- | --- |
| First prepare, reading the availability of all sections | 2.0 to 2.3 ms | 0.2 ms |
| Each of the 516 sweeping prepares, median | 0.11 ms | 0.05 ms |
| Longest sweeping prepare | 0.37 ms | 0.22 ms |

## Wrong guess

I expected the leaves (4 bytes per 16 tickets) to stay in the cache. Reading the leaf of a recycled ticket was 16% of the on-sale
profile. A free ticket now keeps the expiry that its leaf already covers: 204 to 178 ns per event.
