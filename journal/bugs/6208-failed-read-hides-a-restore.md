# 6208: A failed read hid a restore (A3)

**Found by** a model-run test of the archive. After 503 for one object, `tail --archive` printed the events that a restore had discarded, and exited with 0.

**Cause.** `ReadHeader` recorded the failure in the listing and answered "absent", and only the feed looked at that record. Four other reads dropped their error.

**Fix.** Each such read records its failure, unless another copy supplies the op. `tail`, `restore`, `verify` and the prune return that failure in place of any conclusion, also in place of "not retained".
A failed read of the log is no gap any more, so a restore does not skip it.

**Test.** `TestFailedReadHidesNoRestore` fails each read in turn. **Cost.** An unreadable only copy of an unrelated history's first file stops a command until it is moved away.
