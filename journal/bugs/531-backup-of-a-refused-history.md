# 531: A backup saved a refused history

**Found by** a model-run test of the backup tools. One replica ran with the directory of an earlier restore, and served
the backup.

**Cause.** The replica with the highest commit op was preferred, whatever its history.

**Fix.** Only verified replicas of the primary's history serve. `--allow-stale` refuses to choose between histories.

**Cost.** None.

**Test.** `TestDownloadIgnoresAnotherHistory` failed in a build with the backup and archive fixes disabled. The case
passes on real processes.
