# 7903: RF3: a slow listing filled every disk

**Found by:** A model-run test of the fix in 7301, which caused it.

**Symptom.** A bucket took every upload but stalled its listings. No log recycled or counted as full, and all three disks ran out of space.

**Cause.** The log was full only if each store had an error or lagged. A pending listing is neither.

**Fix.** A log over its disk limit is also full once it has waited a second for a listing without recycling a segment. The second keeps a healthy listing from
refusing writes after a late checkpoint.

The same script with all requests stalled filled the disks before the store's lag counted as a failure. So that log is also full while no store has its oldest segment
(`TestLogIsFullBeforeAStalledStoreCountsAsFailing`).

Not built: listing only the names near the oldest segment.

**Test:** `TestLogIsFullWhileAListingKeepsItOverItsDiskLimit`.

**Cost.** Writes are refused until a listing ends, also with `delete_unarchived_events`. `status` reports a full log, and does not name the listing.

On the script's disks of 64 MiB the majority now stays, but a full log cannot recreate its reserve file. A store that returns errors has the same effect.
