# 541: An old process renamed its replacement's archive file

**Found by** a model-run test of recovery. The name and the content of the file differed.

**Cause.** All processes of a replica used one temporary name.

**Fix.** The name has a random part, and a start deletes the leftovers of earlier processes.

**Cost.** None.

**Test.** `TestOldProcessDoesNotRenameTheFileOfItsReplacement` failed in a build with the backup and archive fixes
disabled. A copy of the case that waits for the new name passes.
