# A first whole refund or confirm is refused after the upgrade (open)

**Found by** a model-run check of clients' requests against the promises.

**Symptom.** Under 2c04144 a reservation exchanges a ticket in place and then refunds it. After the upgrade, its first
`refund_reservation` or `confirm_reservation` without an operation ID gets `operation_id_required`. That is a wrong
answer and a regression: 2c04144 answers `ok`. Nothing is lost or applied twice, but the unconfirmed hold can expire.

**Cause.** `hasVersion1Tombstone` and `indexVersion1Losses` take a seat that was both refunded and exchanged for a loss
under rules version 1. `recordLossByBothKinds` distinguishes the two, but does not run under rules version 2.

**Test.** `TestKnownBugExchangeAndRefundOfRulesVersion2RejectTheFirstWholeOrder` shows both rejections.

## Why it stays open

No fix was attempted, for lack of time, and nothing shows that none is possible. Left to try: skip both checks where the
state shows that the reservation was created after rules version 1, or that this version never ran. By reading, the two
tombstones are identical, so the evidence must come from elsewhere, such as the `Origin` of the remaining tickets.
Removing the checks is unsafe: a redelivered refund of rules version 1 would apply again.
