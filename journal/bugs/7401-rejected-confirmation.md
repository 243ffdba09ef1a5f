# 7401: The redelivery of a rejected confirmation sold a later hold (K48)

Found by a model-run reading of the manual, which stated it.

**Effect.** A confirmation got `hold_expired`, and its caller voided the payment. The buyer held the seats again, and a queue redelivered the confirmation, which sold them.

**Cause.** A rejection left no record.

**Fix.** From rules version 5, a confirmation with an operation ID that is rejected for the state of its seats leaves a record in `ended_holds`, with the
reservation's *hold epoch*. Each hold advances that epoch. The same confirmation in a later epoch gets `reservation_ended`. Without a hold in between it is evaluated
afresh, so `release --expired` and a repetition still sell the rest of an order. If the record has no room, the rejection is `state_full`, which voids nothing.

**Tests.** `TestRejectedConfirmationSellsNoLaterHold`, the others of `rejected_confirmations_test.go`, and both models.

**Cost.** The manual of 0.5 let a caller hold expired seats again and repeat its confirmation. Those are the bytes of the redelivery, so that caller now needs another
operation ID, or a chain of the hold and the confirmation. Two records per rejected confirmation, and one probe of `ended_holds` per confirmation with an ID and
per hold outside the paths for new reservations.

## Failed attempt

The first version also recorded confirmations without an operation ID. For an hour, a reservation whose hold had expired could then not be sold by `Confirm` or
`ConfirmReservation` at all, with any payment: the new confirmation equals the rejected one. That broke five tests of the documented remedy for an expired hold, so it
was undone.

## Why no fix exists

An [independent check](../checks/7017-check-of-the-arguments.md) has refuted some or all of this, and [8300](../8300-final-rejections.md) has fixed the chain and the fourth case.

`TestKnownBugRejectedCallAppliesAtItsRedelivery` has three remaining cases.

- **No operation ID.** A new payment's confirmation and the redelivery of the voided one are equal events after equal logs. Refusing both is the failed attempt.
- **A chain whose hold was rejected.** Repeating a purchase after `seat_held`, `temporarily_held` or `sale_paused` is how a buyer waits for a seat. It equals the
  redelivery, and no event of the caller lies between the deliveries. A caller that wants the first rejection to be final says so with an `Idempotency-Key`.
- **After an hour.** See [7406](7406-late-redeliveries.md): a rejection needs no seat, so no finite table remembers all.

## A fourth case

A model-run test of the fix showed that the redelivery also sells if no hold lies between: after `release --expired`, or after a cancelled show is opened again.
The expected-to-fail test has that case. A final rejection is still to try; the rest of an order would then need a new operation ID.
