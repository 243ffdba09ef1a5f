# A hold in another group of sections was repeated (T8)

**Found by** a model-run test of the ticketing rules.

**Symptom.** After a hold in the group `upper`, the same hold in `lower` got `repeated` with the upper seats.

**Cause.** The group was not compared, because a retry must be recognized after its section has left the group.

**Fix.** From rules version 5, each section has a Bloom filter of the groups that it has left, and the repetition needs a present or former group.
A hash of the group per hold would have been exact, but a ticket has no room for it, and every search would have paid.

**Test.** `TestHoldInAnotherGroupOfSectionsIsNoRepetition`.

**Cost.** Array 272, with 8 bytes per regrouped section. If a section left its group between a hold and the upgrade, a later retry of that hold
gets `reservation_conflict`.
