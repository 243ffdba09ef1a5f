# 770: A paused backup blocked a stream with labels

Found by a model-run test of the change feed. The node sent nothing during a label read of 3 s, the client aborted, and
each retry asked the same paused backup.

Progress lines now continue during a batch, and a failed read moves the preferred replica on. Cost: one timer per batch
of an HTTP stream.

`TestProgressLinesContinueDuringABatch` and `TestCanceledReadLeavesAPausedReplica` failed before the fix. The original
case delivers 10 of 10 holds.
