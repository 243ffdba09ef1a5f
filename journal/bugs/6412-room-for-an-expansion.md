# A compacted reservation got state_full at the ceiling of the tickets (K22)

**Found by** a model-run review; entry 2145 left it open.

**Symptom.** With `tickets` at its ceiling and full, a confirmation, a release or a lookup of a compacted reservation got `state_full`.

**Cause.** Expired tickets could use all elements beyond the limit, which an expansion needs.

**Fix.** From rules version 5, the last 32,768 elements are kept for the expansions of one chain.

**Test.** `TestTicketsAtTheirCeilingLeaveRoomForAnExpansion`.

**Cost.** Within 32,768 of the ceiling, that many more expired tickets count towards the limit.
