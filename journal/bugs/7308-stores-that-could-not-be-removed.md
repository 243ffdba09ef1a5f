# 7308: Two stores that `archive remove` could not remove

**Found by:** Model-run tests of the runbooks.

**A store that contains the new `replica-N`.** The path matched those too, and they are in use. A success by default would be worse: the runbook's next step deletes the
directory, and with it the new stores. So the refusal stays, and names `--keep-subdirectories`, which removes the outer store alone
(`TestStoreIsRemovedWithoutTheDirectoriesOfTheReplicasInIt`).

**O5: the lost one of several copies with one `store-id`.** The catalog cannot tell it from a shared volume that one machine has not mounted, where a removal would make that
replica write to its root disk. The refusal and the runbook now name the remedy, a copy of `store-id` (`TestLostCopyOfAStoreIsFilledOnceItHasItsID`).

**Cost.** None.
