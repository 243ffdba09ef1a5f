# 151: Tombstones

## Problem

A refund deleted the ticket, and the reservation with its last ticket. A purchase that a queue redelivered afterwards was
a new purchase, and sold the seats again.

## Options

| Option | Fault |
| --- | --- |
| Keep refunded tickets in the reservation | 64 bytes per seat and 56 per reservation. They count against its 256 seats and lengthen every walk. |
| One tombstone per reservation, once it is empty | After a partial refund or an exchange, a purchase that was sent seat by seat sells the refunded seat again. |
| One per reservation and show, from the first refund | Safe, but nothing can be added to an order after a partial refund, and lost pool numbers are unknown. |
| One per seat only | Best available names no seat, and a caller that picks its seats again after a crash buys others. |
| **A bit per lost seat or order line, 64 to an entry; an empty reservation with any entry has ended** | Chosen: 48 bytes with the hash index for a typical refunded order. |

The first entry of a reservation and show is hashed without its key. One probe then answers the only question of the hot
path, and later entries, hashed with their keys, never lengthen that chain. A count per show skips the probe in a show
without refunds. Entries name the show's index, so the deletion of a show frees them.

Holds and transfers stop at `MaxTicketCount` tombstones. The table has twice as many entries and a refund adds at most one
per ticket, so a refund never fails (`TestFullTombstoneTableStillRefunds`).

## Exchanges and transfers

A hold that follows a refund of its reservation in one chain ignores the tombstones. Its redelivery normally fails at the
refund. Not so in a pool: refund 0-1, hold 0-2, confirm; refund ticket 2; the redelivered chain sells ticket 2 again.
Allowing a chain only as many lost seats as it refunds would forbid the valid sequence 3, 2, 3 tickets. So a chain that
holds more than it refunds records its digest, and only its second execution is rejected. Exchanges that add no seat may
repeat: A to B, back, and to B again is valid and takes nothing.

A transfer from A to B, back to A, and its redelivery took the seat from A again. Each seat now moves once from one source
to one target. The same record proves that a transfer is `repeated`.

Tests: `TestRedeliveredPurchaseNeverSellsAgain`, `TestRedeliveredBestAvailablePurchaseNeverSellsAgain`,
`TestLinkedExchangeKeepsWorking`, `TestRedeliveredTransferDoesNotUndoItsReturn`, and on real processes
`TestRedeliveredOrderTakesNoSeatsAfterARestart`.

## Cost

`BenchmarkOnSale` of `internal/inventory`, ns per event, on a machine with a load of 20 to 40, so single runs vary by 20%.

| Case | Runs | Release | These rules |
| --- | --- | --- | --- |
| 10 million seats, no refund | 8, alternating | 81 to 103, median 87 | 76 to 97, median 86 |
| 1 million seats, no refund | The same | 61 to 74, median 64 | 65 to 74, median 70 |
| 10 million seats, a million tombstones in all shows | The same | | 96 to 123, median 105 |

The profile put the tombstones' cost in three prefetch passes that ran one after another. Beside the reservation table's
passes, the median cost of that case over the one without refunds fell from 17% to 9% in five runs, which is within the noise.
