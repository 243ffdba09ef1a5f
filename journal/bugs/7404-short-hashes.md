# 7404: Another customer with an equal hash renewed a compacted reservation (K49)

Found by a model-run reading of the guarantees, which stated it.

**Effect.** One in 2^32 other customers could hold the seats of an expired reservation again, instead of getting `customer_mismatch`.

**Cause.** A compacted reservation kept 32 bits of a keyed hash of its customer.

**Fix.** From rules version 5 a further record has 32 more bits, which puts the case below the collisions of the table's own keys. Earlier records keep their short hash for their hour.

**Tests.** `TestCustomerWithAnEqualShortHashCannotRenewACompactedReservation` and `TestCustomerRenewsAReservationThatRulesVersion4HasCompacted`.

**Cost.** Usually four records instead of three per compacted reservation. `TestAbandonedHoldsDoNotFillTheTickets` expects that number, in a table that is larger by a third.

## Failed attempt

The operation ID of a release or an extension has 32 bits of its arguments (`TestKnownBugReusedOperationIDWithAnEqualHashIsAlreadyApplied`). A second record, keyed by
the arguments, detected the collision. But every cancelled order then took three records instead of two. The table sustained a third fewer orders, so
`TestSaleThatFillsTheEndedHoldsWithinFiveMinutesContinues` and two other tests of its capacity refused correct callers, to detect one in 2^32 errors of an incorrect one. It was undone, and [8303](8303-wide-update-hash.md) has redone it.
No width removes the case, since an event has 128 bytes and a record 20.
