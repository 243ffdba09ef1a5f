# 221: A quota of tombstones for each show

## Problem

A loop of transfers made 2 million tombstones in 4 s. With the table full, no show accepted a hold. On 2924e55,
`TestTransfersStopNoHold` and `TestRefundsStopNoOtherShow` fail with `state_full`.

## Options

| Option | Fault |
| --- | --- |
| Let tombstones expire | A late redelivery applies twice. |
| Limit the transfers of a ticket | A loop of purchases and refunds fills the table too. |
| A quota proportional to the show's capacity | A pool may have 2^30 tickets, so the quotas have no bounded sum. |
| An equal part for each show | With many small shows, a stadium gets too few. |
| A show may have as many as are free | Each flooded show halves the rest, so 25 of them exhaust the default table. |
| **Half in equal parts, half by the previous rule** | Chosen. |

For a transfer the show's tombstones count twice, so a loop of transfers stops before the holds of its own show do.

The state machine does not know clients. A client that buys and refunds in a loop still stops the holds of that one show, as it
could by buying every seat. A refund now takes up to two tombstones per ticket, so the arrays have three entries per ticket.
