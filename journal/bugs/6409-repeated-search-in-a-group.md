# A hold in another group of sections was repeated (T8)

**Found by** a model-run test of the ticketing rules.

**Symptom.** After a hold in the group `upper`, the same hold in `lower` got `repeated` with the upper seats.

**Cause.** The group was not compared, because a retry must be recognized after its section has left the group.

**Fix.** From rules version 5, each section has a Bloom filter of the groups that it has left, and the repetition needs a present or former group.
A hash of the group per hold would have been exact, but a ticket has no room for it, and every search would have paid.

The first version had two faults. The model took "no group" for a group, which a simulator seed showed. And a section that had left its group
before the upgrade made a true retry conflict, so holds that may be older than the upgrade are not compared.

**Tests.** `TestHoldInAnotherGroupOfSectionsIsNoRepetition`, `TestRetryIsRepeatedIfItsSectionLeftItsGroupBeforeTheUpgrade`,
`TestNoSectionHasBeenInTheEmptyGroup`.

**Cost.** Arrays 272 and 273. A sold ticket has no start time, so its group is compared only from 7 days and an hour after an upgrade.
