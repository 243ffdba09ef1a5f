# 9053: `archive import` omitted the ops before a prune of the new store

**Found by** a model-run test of the operator's tools.

**Effect.** After a move, the new store was pruned beyond the end of the old one. The import, which the runbook offers for keeping pruned ops, copied none of 99,999 events and exited with 0.

**Cause.** It began at the run of files with the highest start marker of any store, as a reader from the oldest op does.

**Fix.** It begins at the first file of any store. It prints the ops before that run that no store has as pruned, which is no gap.

**Test.** `TestImportCopiesTheOpsBeforeThePruneOfTheTarget`.

**Cost.** It also copies what an interrupted prune has left. The next prune deletes the imported ops, as it did before.
