# 8613: `tail --archive` names no continuation after the last op of a history (open)

**Found by** a model-run check of the promises.

**Effect.** From the offset after the last op before a fork, the command exits with 1 and advises accepting a loss, although the archive is complete. It prints no wrong change.

**Cause.** `checkEnd` skips a fork before the first op that is read. No fix was attempted.

**Test.** `TestKnownBugArchiveNamesNoContinuationAfterTheLastOpOfAHistory`.
