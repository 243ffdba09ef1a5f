# 9050: The corrupt checkpoint of a pruned store was not replaced (narrowed)

**Found by** a model-run reading of `findReplayStart`, and reproduced on real processes.

**Effect.** The checkpoint before the first op of an event log's only store was corrupt. The scrub found it, and `status` named it and said that the store lacked no op, since every
data directory had that checkpoint. No replica uploaded it. Once the logs had recycled, the events of 64 ops were unreadable for good.

**Cause.** The refill counts on the uploads for whatever the data directory has, and the upload of checkpoints took the name of a damaged one for a base.

**Fix.** `findMissingBases` omits damaged checkpoints. So the replica keeps and uploads its own copy, or else its next checkpoint, under a name that no damaged object has.

**Test.** `TestCorruptBaseIsReplacedFromTheDataDirectory`. **Cost.** None.

**Open.** If no data directory has that checkpoint, an earlier one and the pruned ops of the log may still give its state (`TestKnownBugCorruptBaseIsNotRebuiltFromTheLog`).
Two fixes remain, and neither was built. A replay could write the checkpoint, which takes a second state in memory and must confirm its hash. Or the uploader could store the pruned
ops again, for which `findReplayStart`, the start marker and every reader would have to know of the damage.
