# 606: One operation ID refunded twice, or was falsely applied

Model-run tests of the ticket rules and of recorded requests found it. `refund` and `refund_reservation` both applied under
one ID. A refund of seats 1 and 3, after one of 1 and 2, got `already_applied`.

**Cause.** The digest of an identity includes the operation, and only the first event of a chain was compared.

**Fix.** A lookup also probes the digest of the sibling operation. All IDs of a chain are looked up before it runs, and
`already_applied` needs each to match. A new tombstone also stores a hash of the chain's writes without an ID, in bytes that
it did not use. The existing hashes stay, so a redelivery across the upgrade is recognized.

Release 2c04144 stored nothing about those writes. A chain that matches one of its tombstones is therefore compared with the
state: each seat that it sells must be sold to its reservation or lost by it, and each that it refunds or transfers must be lost
in that way (entry 1162, which also covers unconfirmed holds).

**Cost.** It needs rules version 3. An unused ID costs one more SHA-256, and each other write of its chain two.

**Evidence.** `TestOperationIDConflictsWithOtherSeatsOfAChain`, `TestSeatsAndWholeReservationsShareOperationIDs` and
`TestOperationIDOfAnExchangeCoversItsNewSeats` failed before. Each also runs across the upgrade, as does
`TestNoStepAppliesTwice`. On three replicas all three cases now get `operation_id_conflict`.
`TestChainOfRulesVersion2ConflictsWithSeatsThatItDidNotSell` failed before the comparison with the state.

## Why it stays open

For an ID that 2c04144 applied, a reuse with another customer, user data or timeout still gets `already_applied`, as do other
seats that the reservation bought separately or whose show is deleted. It changes nothing
(`TestKnownBugOperationIDOfRulesVersion2IgnoresUnrecordedFields`). Under those rules, a transfer to customer A and one to
customer B leave equal checkpoints once the seat is refunded, as `TestRunsOfUnrecognizedRedeliveriesHaveEqualStates` shows. The
transfer to A is a redelivery in one run and a conflict in the other. A ticket that exists proves nothing either: its
reservation may have been emptied and created again for another customer, and a later event may have replaced its user data.
