# 1300: Corrupt records at the checkpoint dropped the earlier log

**Found by** a model-run test of disk replacement (entry 1140). One bad block covered the checkpoint's op and the next. The replica
started without its earlier log, so an event log had one copy fewer of its unarchived events.

**Cause.** Only those two records connected the log to the checkpoint. Without them it looked like the log before a state transfer.

**Fix.** The stored manifest names the segment in which its op was durable. A later record whose commit covers the checkpoint
proves the same for a manifest of an earlier release. The replica keeps its log, and fetches the corrupt records from a peer at once.

**Cost.** 9 more bytes in the stored manifest, which earlier releases ignore.

**Not covered.** A checkpoint without that segment, such as one of 2c04144, if no intact record commits it.

**Tests.** `TestCorruptRecordsAtTheCheckpointKeepTheEarlierLog` and `TestLaterCommitConnectsACheckpointOfAnEarlierRelease` failed
before. `TestTornWriteBelowTheCheckpointLeavesNoUnreadableOp` now writes its checkpoint before the write that tears, as a replica
does; a write that was complete before the checkpoint is corrupt, not torn.
