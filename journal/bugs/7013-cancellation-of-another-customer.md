# 7013: A cancellation that named another customer ended the reservation

Found by a model-run test of the fix of cancellations after an exchange, which caused it.

**Effect.** After an exchange into another show, it got `already_confirmed`, and the owner's next hold `reservation_ended`.

**Cause.** Without a ticket in the named show, the customer was not compared before the check for a moved sale.

**Fix.** It is compared first.

**Test.** `TestCancellationOfAnotherCustomerEndsNoExchangedReservation`.
