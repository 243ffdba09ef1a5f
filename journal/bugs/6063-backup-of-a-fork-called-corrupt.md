# 6063: `verify` called the backup of a fork corrupt (N-restore-3)

Found by a model-run test of the restore fixes.

**Effect.** With `--expect-through` and an offset from before the fork, an intact backup without an archive gave exit code 2.

**Cause.** 6219 had no catalog there, and took the missing evidence for a problem of the backup.

**Fix.** The check cannot run, so it refuses with exit code 1, and asks for the archive or an earlier end.

**Tests.** `TestOffsetOfAnotherHistoryMakesNoBackupCorrupt`.

**Cost.** None.
