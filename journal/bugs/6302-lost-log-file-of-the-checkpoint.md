# 6302: S1: the loss of the log file with the checkpoint's op gave up the earlier log

**Found by:** A model-run test of disk faults.

**Symptom.** The replica voted with a log that began after its checkpoint, never fetched the rest, and erased the file when it was put back. After that on each
replica, the first events were gone.

**Cause.** The start reset the log as after a state transfer, and such a gap has no sequence that a refill could take. A restart also dropped the record of any
loss if no op had followed it.

**Fix.** The new segment names the manifest's segment as its lost predecessor, and a segment that replaces an empty one inherits that. The retained checkpoints
now stay while a refill may make them usable again.

Tried: a spare sequence in the gap of every state transfer of an event log. `verify` would then report the ops that were given up or precede a restore as a
missing file.

**Tests:** `TestLostSegmentOfTheCheckpointIsRefilledOrPutBack`, `TestLogIsRefilledAfterTheLossOfAllItsFiles`.

**Cost.** None.
