# 934: `tail` of a restored cluster needed all replicas

Found by a model-run test of the reader fixes. With separate archives and one replica down, `tail` failed although each archive had
the start of the history. The fix of entry 760 looked for that start only among the local checkpoints.

The listing of the archive now has the head of its oldest checkpoint, at the cost of one read of that manifest. A history that
2c04144 restored does not identify its start, so there `oldest` still needs all replicas, a shared archive or `--allow-stale`.

`TestRetentionIsWholeWithTheArchivedOriginOfTheHistory` failed before the fix. The original case prints all 393,216 events.
