# 2130: The workload fields of a real tour

## Problem

`packlog bench` named its seats and spread them over all shows. A real on-sale has hot shows, rows, price levels, customer limits,
checkouts of whole reservations, redelivered orders, seat map readers and an archive. None of these could be measured or checked.

## Decisions

| Subject | Choice | Rejected, and why |
| --- | --- | --- |
| Restore check | Restore twice, from the initial backup with the archive and from a final backup alone, and compare the hashes. | A comparison with a replica's hash: a restore pauses the sales and records itself, so the hashes always differ. |
| Archive lag | Merge the sampled commit and archived ops of all replicas. | Each replica's own `archive_lag_seconds`: a paused replica lags although the others have archived its ops. |
| Show skew | One alias table with the product of both weights. | Two draws: they give the same distribution. |
| Whole reservations | One history event per seat, which occupies one position. The record sizes stay, so old history files still open. | A table of reservations in the checker. |
| Whole release | Its result is the same for held and expired seats. Within the clocks' tolerance, consumers may get either change. | |
| Redelivery | Only the successful events, with user data and operation IDs derived from the reservation ID. | All events: the cluster evaluates a rejected one afresh, so it may rightly change the state. Stored events: 128 bytes per seat instead of 72 per order. |
| Customer limit | One flag per hold says that it reuses the customer. The checker keeps only each client's latest customer. | A table of all customers, which grows with the run. |
| Criteria by operation | A dropped request has no content yet, and counts toward every operation. | Omitting it: an overload would pass. |
| Generator lag | The summary names it. It neither excuses a missed criterion nor fails a run that meets all. | A failure by itself: the default run has no timing criterion, and must pass on a busy workstation. |
| Seat maps | The generator's loops read them without decoding. The coordinator decodes 10 more per second for the checker. | Decoding on the loops, which allocates and delays requests. |

The tests run the generator's own requests on the reference model. Twelve deliberate faults each cause their violation.
One wrong guess: the history kept a search's seat only for the status `ok`, so the first redelivered searches were false violations.

## Runs

These had `hold_best_available` in place of the hold in a whole show, on a machine with a load average of 60 to 90. They show
correctness only.

| Scenario | Checked requests | Violations |
| --- | --- | --- |
| 2,600,000 labelled seats, 5 replicas, archive, 2 consumers; the primary is killed and a zone pauses; 15,000/s | 946,137 | 0 |
| Fans beside bots with their own credential; 30,000/s | 753,021 | 0 |
| Misbehaving clients with 3,634 unknown outcomes, 2,000 maps/s and a killed gateway | 72,984 | 0 |
| An event log with an archive and a killed primary | 24,036 | 0 |

## Not built

- **`operation_mix.hold_in_show`** needs the product's event. Then add it to `OperationMix`, `operationsByIndex`, `criterionOperations` and
  `buildOrderRequest`, and record its section and price level in `Layout.RecordRequest`. The checker has the counts of each price range
  (`priceRanges`); `searchSection` must take such a range, and the checker needs the level of each (`Layout.GetClass`).
- **`clients.groups[].protocol`.** An HTTP result has no `sequence`, by which the checker orders requests. A write with labels also logs lookups
  that check 2 cannot account for. Recording HTTP writes as unknown outcomes would turn off the checks of searches and counts in every hot section.
- **`readers.show_reads_per_s`.** No route has a show's counts by section and price level.
- Maps are checked against their documented bound of 2 s (`maxSeatMapAge`), and a seat that changed within it may be free or held.
- The generator's CPU time per request has not been reduced.
