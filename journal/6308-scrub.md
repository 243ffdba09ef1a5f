# 6308: K17: a corrupt archived object was found only by `verify` or a failed read

**Found by:** A model-run review of the archive.

**Symptom.** `status` stayed healthy, so an operator could remove the only intact copy.

**Cause.** Nothing read an object after its upload.

**Fix.** Each replica reads its directory stores in random order. It writes a corrupt file again from its log. Otherwise the object counts as missing in that
store, so the status is degraded and the refill replaces it. A failed read does the same at once. S3 is not scrubbed: the server checks its objects, and reads
cost money.

A deleted or corrupt object is still noticed only at the next listing or scrub. No check can close that window, since the fault may follow the last one. A
second store now repairs it.

**Tests:** `TestScrubRepairsCorruptObjectsFromTheLogAndFromAPeer`, `TestFailedReadStartsARefill`.

**Cost.** Each replica reads 2 MiB/s until it has read its stores, at most once a day.
