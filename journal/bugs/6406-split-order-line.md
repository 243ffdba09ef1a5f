# A renewed search erased another section's expired hold (T3)

**Found by** a model-run test of the ticketing rules.

**Symptom.** A reservation had expired holds on line 0 of two sections. One was held again with `--sections`, and the confirmation sold 2 of 6 seats.

**Cause.** An exclusive line replaced its expired tickets in every section, also those of separate holds without that flag.

**Fix.** From rules version 5, a line that is expired in several sections is replaced only in the section of the new hold. So a hold never lowers
the number of an order's groups. `reservation_conflict` was the alternative, but would have refused a renewal in the same section too.

**Test.** `TestRenewedLineKeepsTheExpiredHoldOfAnotherSection`.

**Cost.** If the renewal lands in a third section, both expired holds stay until they are released.
