# 7011: The redelivery of a rejected chain sold a later hold

Found by a model-run test of 7401.

**Effect.** A chain with a confirmation got `hold_expired` at an extension, or at a confirmation whose operation ID was on an earlier event. After a new hold its redelivery sold the seat.

**Cause.** Only a failing event that was itself a confirmation with an ID left a record.

**Fix.** In a chain with a confirmation, any failing event but a hold is recorded for its reservation, under the chain's first event with an ID.

**Tests.** `TestRejectedChainWithAnOperationIDSellsNoLaterHold`, and both models.

**Cost.** One probe of `ended_holds` per event of such a chain.
