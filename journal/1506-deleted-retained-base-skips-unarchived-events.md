# 1506: A deleted retained checkpoint lets replaced replicas skip unarchived events

**Found by** a model-run check of entry 1442. While the archive failed, one replica lost its oldest `checkpoint-retained-*` file, and
each disk was replaced in turn. `status` named only the archive's failure, and `tail` then printed 100,000 of 250,000 events.

**Cause**, by the finder's analysis. Only an unreadable file counts as a lost base. `findLogHolders` raises the first required op to the
oldest replayable op of any recycled log, which hides the gap.

**Open.** No fix was attempted. `TestKnownBugDeletedBaseLetsAPeerSkipUnarchivedOps` shows that the replica offers a later checkpoint;
it does not cover `status`.

**Left to try.** Record the op of the required base in `segment-range`, so that a missing file counts as a lost base. Let `status` name a
replica whose oldest replayable op exceeds both a peer's and the op after the highest archived one.
