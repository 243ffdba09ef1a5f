# 7303: N-repair-5: a damaged object stayed in a healthy store

**Found by:** A model-run test of the refill's fixes.

**Symptom.** `verify` failed for good on a corrupt checkpoint of a restore or of an earlier history, while `status` was healthy.

**Cause.** The refill ran only for missing ops, and deleted only objects of the present history (6068).

**Fix.** The refill also copies each damaged checkpoint from another store. A corrupt object of an earlier history is deleted once that store has the same
checkpoint, or the same ops, of that history intact. A cluster that still runs that history loses nothing by it. `status` names each store with a damaged object, so
one that has no copy, or a bad sector, is no longer silent.

**Test:** `TestCorruptCheckpointOfAnEarlierHistoryIsReplacedOnlyByItsCopy`.

**Cost.** `status` is degraded until the operator deletes an object that cannot be read, or of which no copy exists.
