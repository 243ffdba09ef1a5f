# 6062: The marker of a pruned copy hid events from the commands (N-restore-2)

Found by a model-run test of the restore fixes.

**Effect.** After a fork, `tail --archive` omitted 55% of the events with exit code 0, and `restore` accepted a corrupt only copy.

**Cause.** 6217 had corrected the feed and one way into a store. The commands still took the highest marker of any directory for a prune, and
`restore` copied it.

**Fix.** `History.FindPrunedOp` decides for all of them. A marker counts only if the listing lacks the ops before it. `restore` copies no other.

**Tests.** `TestMarkerOfAPrunedCopyHidesNoArchivedEvent`, `TestMarkerOfAPrunedCopyExcusesNoCorruptFile`.

**Cost.** None.
