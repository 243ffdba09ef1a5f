# 1043: A replica archived a pruned checkpoint again

**Found by** a model's run of `TestPrunedArchiveStillRestoresItsBackup` on a busy machine: a second prune deleted 3 more files.
That run did not list their names, so the cause below is inferred from the code.

**Cause.** A prune keeps the file that holds its start op, which also has earlier ops. A replica saw those without a base, and
archived its oldest retained checkpoint.

**Fix.** A replica archives no base before the start marker.

**Cost.** One more listing of its directory.

**Test.** `TestPrunedBaseIsNotArchivedAgain` failed before.
