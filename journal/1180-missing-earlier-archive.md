# A missing earlier archive directory counts as deleted (open)

Found by a model-run check of entry 1141. With the earlier directory renamed, `tail` printed 208,810 of 600,010 events and
exited with 0, and `status` was healthy. After its return `tail` printed all.

Cause: The feed treats a missing or forbidden directory as one without files.

Test: `TestKnownBugMissingEarlierArchiveCountsAsDeleted`.

## Why it stays open

A first fix passed its unit test, but time ran out before its check, so it is not included. Failing for every missing
directory would also fail after its files were moved into the new one. A fix is left to try: record the ops of each directory, and fail only if no directory has them and no prune covers them.
