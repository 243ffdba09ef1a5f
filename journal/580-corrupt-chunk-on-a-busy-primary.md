# 580: A corrupt chunk on a busy primary stopped a majority (partly open)

Found by a model-run test of recovery. The only backup needed a state transfer, and the primary never rewrote the chunk.

**Cause.** The rewrite needs a committed state, and the executed ops could commit only with that backup.

**Fix.** While its latest checkpoint is damaged, a replica serves its oldest retained one. The stall stays if there is none, or if
it shares the chunk. `status` names the error, and starting the third replica ends it.

**Cost.** The backup executes a longer log.

**Test.** `TestRetainedCheckpointReplacesACorruptLatestOne` fails without the fix.
`TestKnownBugCorruptOnlyCheckpointStopsAMajorityWithUncommittedOps` shows the rest. The original case passes, because an event log now keeps the ops for repair. With `delete_unarchived_events` it still stalls.
