# Best available sold blocked seats (T1)

**Found by** a model-run test of the ticketing rules.

**Symptom.** `set-capacity` removed blocked seats, the section's first search ran, and `set-capacity` restored them. Searches then sold them, and
later answered `sold_out` beside free seats. The free count could wrap around.

**Cause.** The first search builds the taken bits only below the capacity, and growth restored the count of blocked seats but not their bits.
The differential test missed it because its sections rarely lost a whole slot group before their first search.

**Fix.** From rules version 5, growth sets the bits. The first prepare of those rules recounts the blocked seats and sets their bits in every
section that has both. A seat that was sold stays sold, and has lost its block: nothing recorded it.

**Tests.** `TestSearchSkipsSeatsThatReturnBlocked`, `TestUpgradeRepairsASectionWhoseBlockedSeatsWereTaken`, and
`TestChangingCapacitiesAndBlocksMatchModel`, whose generator changes capacities and blocks, and finds the bug in 5 of 60 seeds.

**Cost.** One scan of those sections at the upgrade, and array 271 for the fact that it has run.
