# 1363: A disk without its newest log file counted as intact

**Found by** a model-run test of the operator's tools. One replica lagged, one disk was empty, and the third had lost its newest log file. After a
reboot of all machines the cluster served the same history without a trust, and 5 of 5 sold seats were free.

**Cause.** Only `verify` compared the log with `segment-range`. A start took the rest for a valid shorter log, so the disk counted as surviving.

**Fix.** A start records the loss of an unknown number of ops if the newest recorded segment is missing, if a closed log has become shorter, or if a
verified disk has no segment. A majority of such or empty disks then waits for `--trust-disk`, which begins a new history.

A segment switch writes `segment-range` before its append returns, with the size of the new file. A file that is smaller than a segment is
first extended by a hole and synced, because a file that grows with its records, cut at a write boundary, equals its own earlier state.
A smaller file is then a loss too. A clean stop records the head instead, and removes the hole.

**Cost.** A newest segment whose only record is corrupt now counts as damage too, as does one that has lost only unused space after a crash.
The append that switches segments, one per 4 to 128 MiB, waits for three more syncs. A failed write of `segment-range` there counts as a failed
write of the log. The record has 8 more bytes, which 2c04144 ignores.

**Test.** `TestMissingEndOfTheLogCountsAsALossOfUnknownOps` and `TestLogEndThatIsRemovedAfterACrashIsDetected` failed before.
`TestInterruptedSegmentSwitchIsNoLoss` crashes at each call and fills the disk. On real processes the original case now waits, and it serves
without a loss if the third disk is intact. A file that is shortened after SIGKILL fails `verify`, and the replica recovers from its peers.

**Impossible.** After a crash of 2c04144 or earlier, no file has the size of the newest segment, or the sequence of one that had just begun. The
damaged directory equals one that an earlier crash leaves. `TestKnownBugLogEndThatIsRemovedAfterACrashOfAnEarlierReleaseIsNotDetected` shows it.
