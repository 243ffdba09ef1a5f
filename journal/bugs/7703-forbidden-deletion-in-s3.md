# 7703: Merges never ended in a bucket that forbids deletions

**Found by** reading, in a model-run test of the archive.

**Cause.** The uploader ends its merges at `fs.ErrPermission`, because they only take space if their parts stay. Status 403 did not match that error.

**Fix.** It does for a deletion. Converting it for every call was rejected: the feed takes a peer's store with that error for an empty one.

**Test.** `TestOnlyAForbiddenDeletionIsAPermissionError`. **Cost.** None.
