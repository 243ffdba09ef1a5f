# 7904: RF4: a revert to 0.5 deleted a part of a refill

**Found by:** A model-run test of the fix in 7309, which caused it.

**Symptom.** A replica refilled more than 1 GiB during the rolling upgrade and was then reverted. Version 0.5 erased the later part, and `status` was healthy.

**Cause.** The parts share a sequence, which 0.5 orders by file. Only the refill of a `Reset`'s gap waited for rules version 5.

**Fix.** Parts wait for it too, and the maintenance reports that.

**Test:** `TestRefillInPartsWaitsWhileARevertIsPossible`. The other tests of parts now log rules version 5.

**Cost.** Such a loss stays until the upgrade has ended.
