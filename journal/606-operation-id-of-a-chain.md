# 606: One operation ID refunded twice, or was falsely applied

Model-run tests of the ticket rules and of recorded requests found it. `refund` and `refund_reservation` both applied under
one ID. A refund of seats 1 and 3, after one of 1 and 2, got `already_applied`.

**Cause.** The digest of an identity includes the operation, and only the first event of a chain was compared.

**Fix.** A lookup also probes the digest of the sibling operation. All IDs of a chain are looked up before it runs, and
`already_applied` needs each to match. A new tombstone also stores a hash of the chain's writes without an ID, in bytes that
it did not use. The existing hashes stay, so a redelivery across the upgrade is recognized.

Release 2c04144 stored nothing about those writes. So an exchange that it applied, repeated with other new seats, still gets
`already_applied`; it changes nothing.

`TestKnownBugExchangeOfRulesVersion2MatchesOtherNewSeats` shows that.

**Cost.** It needs rules version 3. An unused ID costs one more SHA-256, and each other write of its chain two.

**Evidence.** `TestOperationIDConflictsWithOtherSeatsOfAChain`, `TestSeatsAndWholeReservationsShareOperationIDs` and
`TestOperationIDOfAnExchangeCoversItsNewSeats` failed before. Each also runs across the upgrade, as does
`TestNoStepAppliesTwice`. On three replicas all three cases now get `operation_id_conflict`.
