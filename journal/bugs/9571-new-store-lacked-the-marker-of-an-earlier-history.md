# 9571: A new store lacked the start marker of an earlier history (regression of 9051)

**Found by** a model-run test of the fixes of the archive.

**Effect.** One of two stores was pruned and retired. After a restore or a forced quorum the archive was moved, and `verify` called the kept backup corrupt. `tail --archive` could fail too. Nothing was lost.

**Cause.** The refill copied only a marker that its source had, and `markPrunedStart` skips an earlier history.

**Fix.** The refill marks a base before the catalog's first op if its target has no file of that earlier history. A store that has such files may have lost the first ones, so it gets no new marker.

**Rejected.** Marking each base of a fork's ancestor: an isolated region may still run it. The catalog does not say whether `prune-archive` or `set-first-op` has raised its first op.

**Test.** `TestRefillMarksThePruneOfAnEarlierHistoryOnlyInANewCopy`.

**Cost.** A new copy marks the ops that `set-first-op` has given up as pruned, as it does in the present history.
