# The rejection of a label did not use the idempotency key (H1)

**Found by** a model-run test of the HTTP API.

**Symptom.** A keyed write got 404 for a label. After an import or a capacity change, its repetition sold the seat.

**Cause.** The node rejected the write before it logged anything, and only looked the key up.

**Fix.** The node logs a marker under the key: an invalid event with the status and a digest of the unresolved request. That replaces the key
probe. A repetition that is rejected alike submits the same marker. Any other gets a key conflict, and then looks up the marker of each possible
status, because the cluster keeps only a digest of a keyed request. A marker that no lookup finds, as through a node of 0.5, gives 422 and
applies nothing. No rule changes, so the fix works during a rolling upgrade.

Three tests sent another request under the key of such a rejection. They now use a new key, and one expects 422 for the old one.

**Tests.** `TestKeyedRejectionOfALabelIsFinal`, `TestKeyedRejectionKeepsItsStatus`.

**Cost.** Such a rejection takes space in `rejected_key_bytes`, like one by index. A key conflict takes up to seven more lookups.
