# 580: A corrupt chunk on a busy primary stopped a majority (partly open)

Found by a model-run test of recovery. The only backup needed a state transfer, and the primary never rewrote the chunk.

**Cause.** The rewrite needs a committed state, and the executed ops could commit only with that backup.

**Fix.** Beside uncommitted ops, a replica rewrites the chunk if its memory still matches the checksum. Meanwhile it serves its
oldest retained checkpoint. The stall stays if the chunk has changed since the checkpoint, and no earlier checkpoint is intact.
`status` names the error, and starting the third replica ends it.

**Cost.** The backup executes a longer log.

**Test.** `TestUnchangedCorruptChunkIsRestoredBesideUncommittedOps` and `TestRetainedCheckpointReplacesACorruptLatestOne` fail
without the fix. `TestKnownBugCorruptOnlyCheckpointStopsAMajorityWithUncommittedOps` shows the rest. The original case passes,
because an event log now keeps the ops for repair. With an archive or `delete_unarchived_events` it still stalls.

The first version of that rewrite marked all dirty chunks as stored, so the next checkpoint lacked them and had a wrong state hash.
Event log seed 540129 of the simulator found it. The test now also compares the next checkpoint, and fails with that version.

## Why it stays open

The only intact copy of the chunk includes uncommitted ops. Transferring it lost acknowledged events (entry 1250). Entry 579
has the fix that is left to try.
