# A cancellation succeeded beside sold seats (T5)

**Found by** a model-run test of the ticketing rules.

**Symptom.** A confirmation applied without a response. The cancellation got `ok`, because the reservation also had a held seat, so the caller
voided the payment of sold seats. Conversely, a cancellation that got `already_confirmed` for an earlier sale stopped no late hold.

**Cause.** The cancellation was a release of whatever was not sold, and ended the reservation only if it succeeded.

**Fix.** From rules version 5, any sold seat in its scope gives `already_confirmed`, and the reservation ends nevertheless. The operation ID stays
unused, since `already_applied` would hide the sale from a redelivery.

| Rejected option | Reason |
| --- | --- |
| `ok` with a count of sold seats, or a new status | A program for 0.5 would still void the payment, or not know the status. |
| Also free the held seats | A rejection would change seats, which the feed's checkers, chains and the table of rejected keys exclude. |
| A rejection without any effect | The caller of a reservation with an earlier sale could never stop a late purchase. |

**Test.** `TestCancellationBesideASoldSeatIsRejectedAndStopsHolds`. `TestOperationIDCoversEveryFieldThatAffectsTheOutcome` now cancels an order
without a sale.

**Cost.** This one rejection has an effect: the order takes no hold or exchange for an hour. A program that frees held seats beside sold ones
with an operation ID must name them.
