# 6301: A1, M5: removals and `archive status` trusted an old listing

**Found by:** Model-run tests of the archive and of the members.

**Symptom.** `archive remove OLD && archive status && rm -r OLD` printed "Missing ops: none" and deleted the only copy. `member remove` checked nothing once a
replica had an archive.

**Cause.** The status came from each replica's last listing, which still had the removed store.

**Fix.** The command sends its own catalog's stores, without the removed ones, to the remaining replicas. Each waits for the committed op, lists those stores
again and reports what it lacks. The command proceeds once the answers show every required op. Otherwise it names the ops and each failure, and
`--allow-missing-ops` overrides that.

Not built: a wait until each replica's periodic listing has the new catalog. That can check only after the removal.

**Tests:** `TestArchiveStatusCountsNoRemovedStore`, `TestRemovalsRefuseWhileANewStoreIsIncomplete`, `TestRemovalNeedsOnlyTheAnswersThatShowACopy`.

**Cost.** Each command lists the archive on each replica. The removal of a lost only store needs the flag.
