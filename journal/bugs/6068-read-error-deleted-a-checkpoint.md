# 6068: A read error on one machine deleted an intact checkpoint (N-repair-1, N-repair-2)

Found by a model-run test of the refill's fixes.

**Effect.** After EIO on one replica, a shared store lost its only first checkpoint, and `tail` printed 0 of 300,000 events. A later checkpoint was
deleted although a file before it was corrupt, as was one of an earlier history.

**Cause.** The refill of 6308 deleted a damaged checkpoint before it copied the peer's, which was the same file. 6323 took EIO for corruption, and did
not read the files between two checkpoints.

**Fix.** The refill copies to an unused name, and deletes nothing. The one deletion needs a new read that proves corruption, the present history, and
a read of every replacement.

**Tests.** `TestReadErrorDeletesNoCheckpoint`, `TestCorruptCheckpointStaysIfAFileBeforeItIsCorrupt`.

**Cost.** An object with a bad sector, or a corrupt one of an earlier history, stays until the operator replaces it (N-repair-5, a known issue).
