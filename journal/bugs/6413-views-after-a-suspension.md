# A node served a map from before its suspension (N-core-3)

**Found by** a model-run test of the core under clock faults.

**Symptom.** After a suspension of 6 s, the map and the counts lacked a sale of that time.

**Cause.** The node's cache measured ages with Go's monotonic clock, which stops in a suspension. So did the replica's shared reads.

**Fix.** `bootclock.GetJumpCount` changes whenever the wall clock moves against that clock. The node then drops its caches, and a replica shares
no read across it. Converting every age to the boot clock would have needed that of the replica's last heartbeat too.

**Test.** `TestViewFromBeforeASuspensionAnswersNoRequest`. **Cost.** A step of the wall clock also reloads the maps and the labels once.
