# The CLI could not confirm or release a large compacted reservation (T4)

**Found by** a model-run test of the ticketing rules.

**Symptom.** `packlog confirm` and `release` always got `work_limit_exceeded` for 240 compacted seats.

**Cause.** The command sends 63 lookups with its write. Each expanded the reservation and was charged for it, whereas consecutive walks of an
ordinary reservation are charged once.

**Fix.** From rules version 5, an expansion counts as that walk.

**Test.** `TestCompactedReservationIsChargedOncePerRequest`. `TestExpansionBeyondTheWorkBudgetHasNoEffect` now exhausts the budget with the
lookups of eight other reservations.

**Cost.** A request can expand one reservation 64 times, with warm caches, for the charge of one.
