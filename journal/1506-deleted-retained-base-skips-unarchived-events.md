# 1506: A deleted retained checkpoint lets replaced replicas skip unarchived events

**Found by** a model-run check of entry 1442. While the archive failed, one replica lost its oldest `checkpoint-retained-*` file, and
each disk was replaced in turn. `status` named only the archive's failure, and `tail` then printed 100,000 of 250,000 events.

**Cause**, by the finder's analysis. Only an unreadable file counts as a lost base. `findLogHolders` raises the first required op to the
oldest replayable op of any recycled log, which hides the gap.

**Open.** No fix was attempted, and no test shows it yet. One option is to record the op of the required base in `segment-range`.
