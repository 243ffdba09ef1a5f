# 900: A replica with a full disk did not archive after a restart

Found by a model-run test of the retention fixes. The archive of an event log failed, and the replica with the smallest disk filled
it. After a restart that replica stayed out of the quorum, although the archive worked again.

**Cause.** A start without a spare file needs space, and deletes only archived segments for it. The archiver ran only in an open
log. Before [entry 572](572-failing-archive-dropped-events.md) the log dropped those segments earlier.

**Fix.** Such a start archives the oldest five segments first.

**Cost.** That start waits for the archive.

**Test.** `TestOpenOnAFullDiskArchivesTheOldestSegments` fails without the fix. On real processes most starts find a spare file, and
only two of about 30 runs reached this state. Without the fix the replica was still out after 40 s. With it, it rejoined in 1.5 s.
