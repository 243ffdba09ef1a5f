# 6303: S2: a running replica never fetched a deleted log file

**Found by:** A model-run test of disk faults.

**Symptom.** Reads failed with "not retained" although two replicas had each op, and `status` was healthy.

**Cause.** Only a corrupt record or EIO requested a repair.

**Fix.** A missing file counts as corrupt from its first op, found by a read or by a listing every 2 s. The repair starts from empty content. `status` names an
event log that cannot replay some ops.

**Tests:** `TestRunningLogRepairsADeletedFile`, `TestMaintenanceNoticesADeletedFileWithoutARead`.

**Cost.** One listing of the data directory every 2 s.
