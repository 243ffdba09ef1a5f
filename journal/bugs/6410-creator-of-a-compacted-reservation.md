# A compacted reservation lost its creator (D6)

**Found by** a model-run test of combined features.

**Symptom.** After `credentials set --reservations own`, a credential got `channel_mismatch` for its own expired reservation.

**Cause.** The records kept the creator only if it was already restricted to its own reservations.

**Fix.** From rules version 5 they always keep it, under a new bit. Earlier records stay without one when they are rewritten.

**Test.** `TestCompactedReservationKeepsItsCreator`. **Cost.** Two to four bytes, so at most one record, per compacted reservation.
