# 576: One failed checkpoint released every replay base

Found by a model-run test of consensus and storage. After one `ENOSPC` per replica, 47 of 340 MiB of events were readable. By
reading, a state transfer repeated that failure every 40 ms.

**Cause.** The checkpoint after any `ENOSPC` released all retained checkpoints.

**Fix.** The first retry releases none, and each further one every second, the oldest last. An event log keeps its oldest, also
beyond the share of the retained checkpoints. A state transfer waits 2.5 s after `ENOSPC`, and yields to repair if a peer has the
log.

**Cost.** A disk that is really full needs a few more attempts, 2.5 s apart.

**Test.** `TestFullDiskReleasesTheOldestRetainedCheckpointLast` and `TestLogThatKeepsUnarchivedOpsKeepsItsOldestBase` fail without
the fix. The delay of the state transfer has no test of its own. On real processes with `delete_unarchived_events`, 326 of 353 MiB stayed readable.

A checkpoint of an event log is also skipped if the previous one is its only base and cannot be retained.
`TestCheckpointIsRefusedIfTheOnlyBaseCannotBeRetained` fails without that.
