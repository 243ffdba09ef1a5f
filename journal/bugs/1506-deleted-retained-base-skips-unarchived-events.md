# 1506: A deleted retained checkpoint lets replaced replicas skip unarchived events

**Found by** a model-run check of entry 1442. While the archive failed, one replica lost its oldest `checkpoint-retained-*` file, and
each disk was replaced in turn. `status` named only the archive's failure, and `tail` then printed 100,000 of 250,000 events.

**Cause**, by the finder's analysis. Only an unreadable file counts as a lost base. `findLogHolders` raises the first required op to the
oldest replayable op of any recycled log, which hides the gap.

**Fix.** An event log with an archive creates the empty file `base-marker-OP` after each retained checkpoint's file, and removes it before
that file, with a directory sync in between. So only a deletion leaves a marker alone. It then counts as the lost base of entry 1442:
the replica offers no later checkpoint until the archive has those ops, `verify` names the file, and `status` does not count the log
as recycled. A field in `segment-range` lost, because a release would then need a write on a full disk.

**Cost.** An empty file and two directory syncs per retained checkpoint. 2c04144 leaves the markers of the checkpoints that it releases;
after a downgrade and a second upgrade they count as lost bases until the archive has passed them.

**Test.** `TestDeletedBaseLetsNoPeerSkipUnarchivedOps` and the third case of `TestReplacedEventLogReplicaSkipsNoUnarchivedOpAfterACorruptBase`
failed before. `TestInterruptedRetentionOrReleaseLosesNoBase` crashes at each call.

**Impossible.** A file that was deleted before the upgrade has no marker. 2c04144 also releases any retained checkpoint by deleting only that
file, so both directories are equal. `TestKnownBugBaseDeletedUnderAnEarlierReleaseIsNotDetected` shows it.
