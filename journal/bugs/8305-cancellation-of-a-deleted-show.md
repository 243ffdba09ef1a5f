# 8305: A cancellation that named a deleted show succeeded after an exchange

Found by a model-run reading of [7402](7402-cancellation-after-a-transfer.md), and reproduced by the test below.

**Effect.** An order was exchanged into another show, and the first was deleted. A cancellation that named the first got `ok`, so its caller could void the payment of sold seats.

**Cause.** The deletion removes the tombstone that shows the loss, and its absence was taken for no loss.

**Fix.** A reservation may have lost a seat in any deleted show, so its sale or transfer in another rejects that cancellation.

**Test.** `TestExchangeOutOfADeletedShowRejectsItsCancellation`, and the reference model.

**Cost.** The cancellation is also rejected if the other sale is unrelated. `release_reservation` with the *expired only* flag removes the holds of the deleted show.
