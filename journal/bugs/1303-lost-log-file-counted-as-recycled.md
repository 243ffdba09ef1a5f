# 1303: A log with a lost file counted as recycled

**Found by** a model-run test of disk faults. One old log file of an event log was zeroed or deleted. A lagging replica discarded its
log for that replica's checkpoint, `status` was healthy, and after the replacement of the third disk `tail` exited with 0 after
40,736 of 172,032 events.

**Cause.** The segment after a missing file looks like one after a recycled file. That disabled the guards of entry 1140.

**Fix.** A start compares each segment's predecessor with `segment-range`, which names a file until its retention has retired it.
The log does not count as recycled while it begins after a lost file, and `segment-range` keeps that evidence.

Without a readable `segment-range`, a missing predecessor counts as lost, unless 2d8a5a7 wrote the oldest segment: every later release has
that file, and a start now fails if it cannot write it. A field in the record header lost, because the header has no free byte.

**Cost.** `verify` reports a lost first file until the next one is recycled. So it does for a recycled one if the write of
`segment-range` had failed before a restart, or if both copies are lost.

**Impossible.** After a loss under 2c04144, that release has rewritten `segment-range` without the file. The directory equals one whose retention
has recycled it, and `retention_bytes` may have had any value. `TestKnownBugLogFileLostUnderAnEarlierReleaseCountsAsRecycled` shows it.

**Test.** `TestLogWithALostFileDoesNotCountAsRecycled` and `TestLogFileLostWithoutASegmentRangeDoesNotCountAsRecycled` failed before. On real
processes, `status` now names a replica that has lost its first file and both copies of `segment-range`.
