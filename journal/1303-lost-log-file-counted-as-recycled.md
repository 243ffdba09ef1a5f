# 1303: A log with a lost file counted as recycled

**Found by** a model-run test of disk faults. One old log file of an event log was zeroed or deleted. A lagging replica discarded its
log for that replica's checkpoint, `status` was healthy, and after the replacement of the third disk `tail` exited with 0 after
40,736 of 172,032 events.

**Cause.** The segment after a missing file looks like one after a recycled file. That disabled the guards of entry 1140.

**Fix.** A start compares each segment's predecessor with `segment-range`, which names a file until its retention has retired it.
The log does not count as recycled while it begins after a lost file, and `segment-range` keeps that evidence.

**Cost.** `verify` reports a lost first file until the next one is recycled. So it does for a recycled one if the write of
`segment-range` had failed before a restart.

**Not covered.** A first file that is lost together with both copies of `segment-range`, or under 2c04144.
`TestKnownBugLogFileLostWithoutASegmentRangeCountsAsRecycled` shows the former. The latter leaves the same state: no record of the file.

**Left to try.** Record in each segment's header the oldest segment that the retention keeps. That does not help with files of 2c04144.

**Test.** `TestLogWithALostFileDoesNotCountAsRecycled` failed before.
