# 6061: `tail --archive` printed a fork that a restore had undone (N-restore-1)

Found by a model-run test of the restore fixes.

**Effect.** After a restore to the last event before a forced quorum, the discarded events of that fork appeared between the kept and the new ones,
with exit code 0.

**Cause.** The chain of histories kept the fork, and its first op then looked like an operator's offset into the discarded events.

**Fix.** The chain drops each fork that begins after the restored op.

**Tests.** `TestArchiveOmitsAForkThatARestoreHasUndone`.

**Cost.** None.
