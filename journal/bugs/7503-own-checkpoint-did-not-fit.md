# 7503: A replica's own checkpoint did not fit beside its log (K27; partly open)

Found by model-run tests with a small disk ([5020](../5020-log-that-blocks-its-state-transfer.md)).

**Effect.** The catch-up stopped at three fifths of the disk, no peer had a later checkpoint, and the replica's own one lacked the space. It stayed out of the quorum.

**Cause.** Only a peer's checkpoint could free the log, and the log's limit ignored the size of the state.

**Fix.** The log is also discarded for the replica's own checkpoint, if a majority has its state hash and its op has committed without this replica. As in 5020,
the log then takes no write until the checkpoint is stored. That alone passed the test, but the disk was full again 9 s later, with ops that the majority needed.
So the retention now leaves room for a second copy of the latest checkpoint, and for space that the file system reports but refuses.

**A second cause.** On real processes 2 of 3 runs still hung. After a discard for a transfer, the replica had executed a confirmed checkpoint beyond its synced log.
That job awaited the log, which takes no write, and excluded the transfer. It is now stored at once. Then 4 of 4 runs passed.

**What remains.** A state that outgrows that room between two checkpoints, on a replica whose acknowledgements the majority needs. Its log is then one of only two copies,
and a crash after a discard would leave one. The disk is below the documented size. `TestKnownBugFirstLargeCheckpointDoesNotFitInABareMajority` shows it.

**Tests.** `TestRepairedLogYieldsItsSpaceToItsOwnCheckpoint`, `TestRestartBeforeTheOwnCheckpointOfADiscardedLogLosesNoOp`,
`TestCheckpointAfterTheEndOfADiscardedLogDoesNotAwaitThatLog`, `TestLogLeavesTheSpaceOfTheNextCheckpoint`.

**Cost.** A small disk retains less log. A restart between the discard and the checkpoint makes the replica unverified.
