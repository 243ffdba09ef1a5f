# 6220: `archive import` accepted another cluster's archive (K55)

**Found by** the review of entry 2410, which left it because a restored cluster imports its ancestors. The foreign history then made `restore` and `tail --archive` ask for a history.

**Fix.** The import skips a history of another cluster ID unless a history of this cluster continues it, names it, and exits with 2.

**Test.** `TestImportTakesOnlyTheHistoriesThatTheClusterContinues`. **Cost.** None. Files of 0.4 without a checkpoint name no cluster, and are still accepted.
