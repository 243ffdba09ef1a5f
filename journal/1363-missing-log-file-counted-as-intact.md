# 1363: A disk without its newest log file counted as intact

**Found by** a model-run test of the operator's tools. One replica lagged, one disk was empty, and the third had lost its newest log file. After a
reboot of all machines the cluster served the same history without a trust, and 5 of 5 sold seats were free.

**Cause.** Only `verify` compared the log with `segment-range`. A start took the rest for a valid shorter log, so the disk counted as surviving.

**Fix.** A start records the loss of an unknown number of ops if the newest recorded segment is missing, if a closed log has become shorter, or if a
verified disk has no segment. A majority of such or empty disks then waits for `--trust-disk`, which begins a new history.

**Cost.** A newest segment whose only record is corrupt now counts as damage too. `segment-range` is written in the background, so the deletion of a
segment that began just before a crash is not detected, nor is a shortened file after a crash.

**Test.** `TestMissingEndOfTheLogCountsAsALossOfUnknownOps` failed before. On real processes the original case now waits, and it serves without a loss
if the third disk is intact.
`TestKnownBugLogEndThatIsRemovedAfterACrashIsNotDetected` shows the two undetected cases.

**Left to try.** Write `segment-range` before the first append to a new segment returns, which adds its syncs to each segment switch. For a shortened
file, record the allocated size of the newest segment there too.
