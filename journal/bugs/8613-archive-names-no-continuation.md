# 8613: `tail --archive` named no continuation after the last op of a history

**Found by** a model-run check of the promises.

**Effect.** From the offset after the last op before a fork, the command exits with 1 and advises accepting a loss, although the archive is complete. It prints no wrong change.

**Cause.** `checkEnd` skipped a fork or a restore before the first op that is read, since such a read may be one of the discarded events.

**Fix.** If such a read misses its expected end, the error names the op at which the history ended, and the offset that continues the log.

**Test.** `TestArchiveNamesTheContinuationAfterTheLastOpOfAHistory`. **Cost.** None.
