# 986: A restart before the verification began a second successor history

**Found by** a model-run check of entries 865 to 869. One disk was empty and one machine was gone. The empty replica was killed after it
had recorded the successor, and was trusted again. A second successor began, and the gateway and the surviving replica exited,
because they follow only a direct successor.

**Cause.** Only the process's memory said that the disk had lost no op of the new history.

**Fix.** The write of the new history ID also marks an empty disk as the replica's first, and clears the lost position of a damaged one.

**Cost.** None. The format is unchanged.

**Test.** `TestRestartBeforeVerificationBeginsNoSecondSuccessor` failed before, for both kinds of disk. In the original case,
on real processes with delayed syncs, one successor begins and no node exits.
