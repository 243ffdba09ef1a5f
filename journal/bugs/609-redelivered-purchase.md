# 609: A redelivered purchase got `seat_sold`

A model-run test of the ticket rules found it. A chain of a hold and a confirmation, redelivered after a transfer, looked
like one that never applied.

**Cause.** The seats and the sale state were checked before the tombstones.

**Fix.** The operation IDs of a chain are looked up first ([606](606-operation-id-of-a-chain.md)). Without one, a rejected
hold of a lost seat or order line gets `reservation_ended`.

**Cost.** It needs rules version 3.

**Evidence.** `TestRedeliveredPurchaseIsRecognizedInAnyState` failed before. On three replicas the case now gets
`already_applied`.
