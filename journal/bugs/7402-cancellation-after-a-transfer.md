# 7402: A cancellation succeeded after the sold seats were transferred (CL1)

Found by a model-run test of the clients.

**Effect.** A confirmation applied without a response, and its seats were transferred. The cancellation got `ok`, so the caller voided the payment of sold seats.

**Cause.** [6407](6407-cancellation-beside-a-sale.md) counted only the reservation's present tickets. The tombstone of a lost seat tells no transfer from a whole refund,
and is found only with its show.

**Fix.** From rules version 5, a reservation's first transfer in a show leaves a marker among the tombstones, which is hashed without the show. A marker
rejects a cancellation like a sold seat. A record in `ended_holds` would have lasted only an hour.

An exchange into another show had the same effect on a cancellation that names the first show. So that one is rejected if the reservation has lost a seat in its show, and has sold or transferred one in any.

**Tests.** `TestTransferredSeatRejectsACancellation`, `TestExchangeIntoAnotherShowRejectsTheCancellationOfTheFirst`, and both models.

**Cost.** One tombstone per reservation and show with a transfer. Transfers of earlier releases have no marker.
