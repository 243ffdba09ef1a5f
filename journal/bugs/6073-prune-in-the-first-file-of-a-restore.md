# 6073: A prune within the first file of a restored history was ignored (N-late-1)

Found by a model-run test of 6062.

**Effect.** `tail --archive` printed the pruned events of the parent, and omitted a range after them, with exit code 0.

**Cause.** That prune deletes only the restore's checkpoint. 6062 looked at the log files alone, and took the marker for that of a copy.

**Fix.** A restored history continues its parent only if the base before its first op remains.

**Tests.** `TestPruneInTheFirstFileOfARestoreEndsItsParent`.

**Cost.** None.
