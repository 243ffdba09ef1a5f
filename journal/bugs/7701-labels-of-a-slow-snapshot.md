# 7701: The labels of a slow snapshot waited for a wrapped sequence

**Found by** reading every comparison of `sequence`, in a model-run test of the leads.

**Cause.** An HTTP snapshot with `labels` took one sequence, and each read of labels waited for a state that includes it. After 2^31 further events that looks like
a future one, so the read would time out. No run had that many events.

**Fix.** The stream takes a new sequence once its own is 10 s old.

**Test.** `TestLabelsOfASlowSnapshotWaitForNoOldSequence`. **Cost.** One logged lookup per 10 s of such a snapshot.
