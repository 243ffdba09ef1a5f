# 7902: RCV4: an event log refilled only the later of two gaps

**Found by:** A model-run test of the fix in 7309.

**Symptom.** After two losses of log files on 0.5 and the upgrade, a replica never fetched the ops before its first checkpoint.

**Cause.** Only the descriptor of the segment after a `Reset` shows its gap. That segment was the oldest and had no op, so the retention recycled it once the log
exceeded `retention_bytes`. The log then looked like one whose first ops were recycled. The second loss only gave it time to grow.

**Fix.** An event log without an archive recycles no required op. So if the catalog requires all ops before its oldest segment, they count as lost, and the refill
takes the free sequence of that marker.

Not built: keeping the marker. That would not repair the logs of 0.5.

**Test:** `TestLogRefillsAGapWhoseMarkerIsRecycled`.

**Cost.** None.
