# 7302: K17: a removal counted copies that nothing had read

**Found by:** A model-run review of the archive.

**Symptom.** `archive remove` gave up the only intact copy if the remaining object was corrupt and no scrub had reached it. In S3 none ever did.

**Cause.** The guard only listed the stores, and the scrub omitted buckets.

**Fix.** After the listing, `archive remove` and `member remove` make the remaining replicas read one copy of each required op, from the log or a store, and a
checkpoint before it. Only that counts. A damaged object is refilled meanwhile, so a repetition succeeds. The reads may take hours, so `--timeout` bounds only the
time for which a replica gives no status. `member remove` reads nothing if the replica has only buckets that others write too. The scrub includes buckets.

Not built: counting the last scrub. It may be a day old, and a cache would hide a corruption between two attempts.

**Tests:** `TestArchiveRemoveReadsTheRemainingStore`, `TestVerificationCountsNoUnreadCopy`, `TestScrubReadsAnS3Store`, `TestCorruptObjectOfARemoteStoreIsNoticed`.

**Cost.** A removal takes the time to read the retained log at up to 256 MiB/s, on each remaining replica. Each replica reads up to 2 MiB/s from its buckets, which a
provider may charge for.
