# 6309: N-core-5: a deleted `checkpoint-chunks` was noticed only at the next start

**Found by:** A model-run test of disk faults.

**Symptom.** The replica wrote its checkpoints to the unlinked file and recycled its log, while `status` was healthy.

**Cause.** Only the newest log file was checked.

**Fix.** The maintenance's listing reports it, and `status` is degraded. An exit, as for the newest log file, would discard the open file. If a script has
deleted it on every replica, that is the only copy of the state.

**Tests:** `TestMaintenanceNoticesADeletedFileWithoutARead`.

**Cost.** None.
