# 8300: A rejected purchase or confirmation applied at its redelivery

Found by model-run tests of [7401](bugs/7401-rejected-confirmation.md). [7017](checks/7017-check-of-the-arguments.md) named the fix.

**Effect.** A chain of a hold and a confirmation got `seat_held`, the caller voided the payment, and a redelivery bought the seats once they were free. So did a
confirmation after `release --expired`, or after a cancelled show was opened again.

**Cause.** 7401 recorded six statuses of events other than holds, and used the record only after a later hold.

**Fix.** From rules version 5, each rejection of a chain with a confirmation and an operation ID is recorded, unless it is malformed, is of another channel, asks for
a repetition or reports an earlier delivery. The hold epoch is gone. A redelivery runs as a chain that is always rolled back: it gets its present rejection, so a
caller that has lost the first response still sees `hold_expired`, or else `reservation_ended`. The record's key has the chain's holds with their attempts, so the
same payment can buy other seats. The first version left no record if a linked lookup broke the chain; the first event with an operation ID now takes it.

**Tests.** `TestPurchaseWhoseHoldWasRejectedNeedsANewAttemptOrOtherSeats`, `TestRejectedConfirmationSellsNothingInAReopenedShow`,
`TestRestOfAnOrderNeedsANewOperationIDAfterARejection`, `TestConfirmationWhoseLinkedLookupFailedStaysRejected`, `TestRejectedPurchaseOutlastsARestart`, and both models.
`TestOrderWithASuspendedHoldCanOnlyBeReleased` sold the rest under the rejected ID, and now expects the refusal and uses a new one.

**Repairs.** A model-run test of the fix found three faults of the key. It had the chain's first event with an operation ID, so a reordered exchange sold for a voided payment, and one with a
new payment was refused. It now has the confirmations with an ID, in any order (`TestRejectedExchangeIsIdentifiedByItsConfirmationInAnyOrder`). It lacked the sender, so a kiosk that knew both IDs could block
another channel's sale (`TestRejectedConfirmationOfAnotherScopeBlocksNoSale`). With only the key of the present scope, `credentials set --reservations` then let a
redelivery sell, so both keys are probed (`TestRejectionOutlastsAChangeOfItsSendersScope`). And `invalid_timeout` blocked the corrected purchase; it is now malformed like the other validation errors (`TestPurchaseWithACorrectedTimeoutSucceeds`).

A confirmation that is rejected beside the label of a removed seat is recorded too, although its caller sees only the request's 404. That caller has had a rejection, so the later refusal is true.

**Cost.** A buyer who waits for a seat by repeating a purchase needs a new `attempt`, and the rest of an order a new operation ID. One record per rejected
purchase, and one instead of two per rejected confirmation. A hold no longer probes for an epoch.

A confirmation without an operation ID ([7401](bugs/7401-rejected-confirmation.md)) and one after an hour ([7406](bugs/7406-late-redeliveries.md)) remain.

A purchase by the label of a removed seat sold once the seat returned, because the node logged nothing (found by a model-run test of the clients). The node now logs that chain with the seat's index before an
invalid event, which costs one op (`TestPurchaseOfARemovedSeatByLabelStaysRejected`). Other chains of the request are not tried: one could fail only because an earlier one is missing. No record results if the chain
has 64 events, if `ended_holds` is full, or if the seat returns between the lookup and that op.

A redelivery also still applies after a request without an idempotency key whose label is unknown (`TestKnownBugPurchaseWithAnUnresolvedLabelAppliesAtItsRedelivery`). The node logs no event for it, and the record's key
needs the seats. A key of only the operation ID would refuse the caller of 0.5 that corrects a mistyped label, and the redelivery's events carry no labels to compare. No fix was attempted.

**Still open.** See `TestKnownBugUnrecordedPurchaseBesideARemovedSeatAppliesAtItsRedelivery`. It covers a chain of 64 events, another chain, and a request with a used operation ID, in which no chain is recorded. It covers neither a full `ended_holds` nor a seat that returns meanwhile.
Rejected purchases can also fill `ended_holds`, which they did not under rules version 4 (`TestKnownBugRejectedPurchasesFillTheTableOfEndedHolds`, found by a model-run unit test with a lowered limit).
