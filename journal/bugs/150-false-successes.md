# 150: Successes for events that did nothing

## Problem

Release 2d8a5a7 answered `repeated` whenever the reservation had the event's seats. It compared nothing else. Trials as
a new user found a second customer told that a seat was theirs, a second payment accepted and dropped, a hold of 3 that
sold 5, and a transfer from a reservation that never existed. The reference model agreed, because it had the same rules.

## Rule

Under `RulesVersion1`, `repeated` needs an earlier applied event with the same arguments whose effect is still in place.
The ticket had no spare byte, so the evidence reuses two fields.

| Evidence | Where | Rejected option |
| --- | --- | --- |
| The first and last seat of a hold | Two spare bits of the order line field. A one-seat hold writes zeros, so runs do no more work. | Comparing with the reservation's whole count in the pool rejects the retry of an order with two lines. |
| The hold's user data after a confirmation replaced it | A seeded 32-bit hash in `HeldAt`, which a sold ticket does not use | Comparing with the current data rejects the retry of hold(cart) + confirm(payment), and the caller would void a good payment. Ignoring it accepts another cart. |
| The source of a transfer | A tombstone (entry 151) and a hash in `HeldAt` | The tombstone alone: see the last row below. |

Tickets from before the upgrade have none of this. Each counts as a hold of one seat, and a sold one matches any hold's
user data, so a retry across the upgrade still succeeds. A transfer from before it is not `repeated`, but rejected.
Tests: `TestPurchaseOfRulesVersion0IsRepeatedAndCounted`, `TestRandomStateOfRulesVersion0LeaksNothing`.

Two transfers of pool ticket 0 into one reservation conflicted. The ticket now gets another number, which the result and
the feed report. Taking the lowest *free* number would let a redelivered refund of ticket 0 free a ticket that arrived
later, so lost numbers count as used.

A reservation without a customer has no customer entry. Its limit is checked by walking its at most 256 tickets, which
also counts tickets from before the upgrade. An entry keyed by the reservation ID would have missed those.

The loop over sections cannot be told from an order in two sections, and that order must keep working. So the caller has
to say which it means: `FlagExclusiveLine`. One event per section in one request is atomic, and keeps each event's cost
that of one search. An event with a list of sections would have needed a section in the result, and a new cost bound.

## Further cases

| Case | Now | Test |
| --- | --- | --- |
| A seated transfer from a reservation that never had the seat | Rejected | `TestTransferOfNothingIsRejected` |
| A transfer repeated with another customer or user data | Rejected | `TestTransferIsRepeatedOnlyWithItsCustomerAndUserData` |
| Customer B confirms, releases, extends or refunds with A's reservation, also in the fast path for runs | `customer_mismatch` if the event names B | `TestOtherCustomerCannotUseAReservation` |
| A hold repeated with other user data; a confirmation of seats of which some have another payment | Rejected | `TestSecondPaymentIsRejected` |
| Hold 5 seats of a seated section, then 3 of them | Rejected | `TestSmallerHoldIsNotARetry` |
| A hold of pool ticket 0 after a transfer brought ticket 0 | Rejected | `TestPoolTransfersIntoOneReservationAreRenumbered` |
| A transfer between two reservations without a customer evaded the limit | Counted | `TestReservationWithoutCustomerHasItsOwnLimit` |
| A transfer is `repeated` because the target got the seat again by an exchange. This was an error of the new rules, found by the audit at seed 1516. | Rejected | `TestRedeliveredTransferDoesNotUndoItsReturn` |

Left as they are: a hold repeated with another timeout is `repeated` and returns the real expiry time, since callers
compute the remaining time. `block`, `unblock`, `extend` and the `set_` operations had no violation in the audit.

## Checks that do not share the rules

`internal/saleaudit` predicts no status. After each successful chain it looks the effect up, and it sums the seats that
all executions of the same chain have taken. The generator redelivers 15% of its requests, from any session in the simulator.

| Rules | Seeds of 1,000 requests | Violations |
| --- | --- | --- |
| 0 | 100 | Effect: hold 1,705, confirm 827, best available 166, transfer 160, refund 9, release 6, extend 5, `create_show` 3,610. Retry: hold 195, best available 56, transfer 7. |
| 1 | 10,000 | None |

`TestRulesVersion0EqualsTheRelease` compares digests of the results, changes and state with those of the released code.
It has a frozen generator, because the model's changes with the rules. It caught an exchange that wrote a tombstone under
the old rules, which changed no result.
