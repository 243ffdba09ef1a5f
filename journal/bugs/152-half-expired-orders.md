# 152: Half-expired orders

## Problem

An expired hold was forgotten after an hour. A reservation with holds of 1 minute and 24 hours then looked complete, and
`confirm --reservation` sold half of the order. Beyond 2,097,152 remembered holds this happened at once, without the hour.

## Options

| Option | Fault |
| --- | --- |
| Flag the reservation as incomplete | The caller cannot see which line is missing, or acknowledge only that one. |
| Compute each expired ticket's deadline at every hold and extension | A walk of the reservation on the hot path. |
| **Keep an expired ticket while its reservation has a live hold** | Chosen. It costs nothing until the ticket would be deleted. |

At that moment the sweep looks for a live hold, and postpones the ticket to that hold's expiry time, stored in `HeldAt`.
If the hold is confirmed or released earlier, the next refresh of the reservation deletes the ticket, so no result depends
on the sweep's progress. Retained tickets beyond the limit of expired ones count as tickets, which keeps the table's bound.

`release` now removes an expired ticket. It used to get `hold_expired`. Its result has the state `expired`, not `free`,
because the seat may have a new owner.

A further case: best available after an expiry may find other seats. The old line's expired tickets stayed, and under the
new rule would have blocked the confirmation for good. The new hold now replaces them.

Tests: `TestExpiredLineStaysUntilItIsReleased`, `TestExpiredLineStaysBeyondTheLimitOfExpiredTickets`,
`TestBestAvailableReplacesItsExpiredLine`.
