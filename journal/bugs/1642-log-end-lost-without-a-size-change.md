# 1642: Two losses of the log's end counted as intact

**Found by** a model-run test of entry 1363. Beside an empty and a lagging disk, the third had (a) lost its newest log file and both copies of
`segment-range`, or (b) zeros for its last writes. 5 of 5 sold seats were free.

**Cause.** (a) Earlier releases can lack `segment-range`, so its absence proved nothing. (b) The directory equals its state before those writes.

**Fix of (a).** Metadata that is written after `segment-range` says so. Without a readable copy, such a disk has lost an unknown number of ops.

**Cost.** One byte of metadata, which 2c04144 ignores and drops. A disk that has lost only those two files recovers from its peers.

**Test.** `TestLogEndThatIsLostWithTheSegmentRangeIsDetected` failed before. `TestInterruptedUpgradeWithoutASegmentRangeIsNoDamage` crashes at each call.

**Open: (b).** An attempt wrote the head to `segment-range` in each `Append`. That detected the zeros, but raised the median append from 251 to 1,027 µs,
and failed three tests of the log. It did not cover `LogWrite`, which completes on the event loop and must not block.
`TestKnownBugLogEndThatIsZeroedAfterACrashIsNotDetected` shows the bug.
