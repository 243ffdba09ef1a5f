# 9572: `archive remove` took a relative path for a move (regression of 8608)

**Found by** a model-run test of the fixes of the archive.

**Effect.** With a relative `archive_directory` and a copy of the cluster file in another directory, the command refused to remove the store of a lost machine.

**Cause.** It resolved the path against its own file, and took the difference from the catalog for a move.

**Fix.** A path of the file that ends like the removed store shows a move only if the catalog has that setting's path for some replica.

**Test.** `TestArchiveRemoveTakesNoRelativePathForAMove`.

**Cost.** Such a copy shows no move between two relative directories. The catalog's entries still show it, unless a prune has deleted them.
