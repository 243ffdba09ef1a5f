# A search in a set of price levels skipped a better row (N-rules-5)

**Found by** a model-run test of the fixes of ticketing and HTTP.

**Symptom.** With rows A Gold, B Silver and Z Gold, a reservation with an expired hold in row A got row Z.

**Cause.** The levels were ranked before the avoidance of earlier seats, and the reference model copied that.

**Fix.** If a section's best block has such a seat, its levels are compared again by the seats that each would take.

**Test.** `TestSetOfPriceLevelsIsComparedAgainWithoutAvoidedSeats`. **Cost.** Only such a search visits the section's other levels again.
