# 660: `append` exited with 3 for appended events

Found by a model-run test of the change feed and the event log. With a full disk behind standard output, it reported
events as not appended that were in the log.

**Cause.** Events counted as printed before their offsets were flushed.

**Fix.** They count after the flush. The others are named, with exit code 4.

**Cost.** None.

**Test.** `TestAppendWithFailedOutputNamesTheAppendedEvents`. A rerun on real processes exited with 4.
