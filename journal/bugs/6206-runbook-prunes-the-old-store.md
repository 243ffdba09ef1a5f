# 6206: A runbook prescribed a prune that is refused (A11)

**Found by** a model-run test of the archive. "Move the archive" pruned the old store with a backup whose checkpoint that store does not reach.

**Fix.** The runbook prunes the new store, which drops the old one from the catalog, and the refusal says so.

**Rejected.** Accepting the old store: the prune would commit a first op whose checkpoint no present store has.

**Test.** `TestMovedArchiveIsRetiredByAPruneOfTheNewStore`.
