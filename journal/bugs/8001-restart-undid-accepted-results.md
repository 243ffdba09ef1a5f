# 8001: A restart undid the deletion of `results-digest`

**Found by** a model-run test of [7204](7204-replay-ignored-the-logged-digest.md), whose fix caused it.

**Effect.** An operator deleted the file to accept changed results. A replica that restarted before the end of its replay then exited at each start.

**Cause.** The first start created an empty file, which the second took for the result of a power loss. Creating it with the first record is not enough: that record is the
checkpoint's, and the old digests of later ops would still be compared.

**Fix.** If the log is not empty, an absent file stays absent until a majority agrees on the results up to the head that the log had at the start. That first record names
the agreed op, and is synced. A first attempt waited for a result at that head, which an idle log lacks.

**Test.** `TestDeletedResultsFileStaysAbsentUntilTheReplayEnds`.

**Cost.** One sync of the file. A backup that is taken during that replay has no record of the results.
