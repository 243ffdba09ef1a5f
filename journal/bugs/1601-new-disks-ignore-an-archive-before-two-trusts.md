# 1601: New disks ignore an earlier archive that two trusts have followed

**Found by** a model-run check of entry 1504. After a move of the archive and two trusts, each replica got an empty disk and a third archive.
`status` was healthy, and `tail` exited with 0 after 85,000 to 89,000 of 121,000 events.

**Cause.** `hasOpsOfLog` accepts only the present history and its direct predecessor.

**Fix.** It accepts each result of `storage.FindPredecessors` over the histories in the replica's directories and in the candidates.

**Cost.** While a path of a peer is not imported, each listing reads those directories once more.

**Test.** `TestNewDiskImportsAnArchiveBeforeTwoTrusts` fails without the fix.
