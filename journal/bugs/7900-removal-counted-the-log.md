# 7900: RF1: a removal counted the log in place of a corrupt object

**Found by:** A model-run test of the fix in 7302.

**Symptom.** `archive remove` gave up the only intact archived copy of ops that the logs still had. The logs then recycled them, and `tail` ended after 85,284 of
900,000 events.

**Cause.** The verification read no object whose ops were in the log. But the recycling needs only a listing, so that copy is temporary. A local checkpoint hid a
corrupt archived one in the same way.

**Fix.** Each op that the names in the remaining stores make replayable must be replayable from what was read in those stores. The log counts only for the others,
which it keeps until they are archived. A failed read repairs the object from the log, so the same command succeeds.

**Tests:** `TestVerificationReadsTheObjectsWhoseOpsTheLogHas`, `TestVerificationCountsNoLocalCopyInPlaceOfACorruptCheckpoint`.

**Cost.** A removal reads the ops of the log twice.
