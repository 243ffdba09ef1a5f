# 543: Archived ops had no replay base

**Found by** model-run tests of the backup tools and of the change feed: the first events after a restore, the log that
a late archive received, and a base with only one copy.

**Cause.** Only the latest checkpoint was archived, and only if no peer had a base.

**Fix.** Each replica archives the oldest local checkpoint of each run of ops that has no base in its own directory,
also at a stop, and retains it until then. A restored checkpoint waits until an op follows it. Ops before the oldest
local checkpoint were unreadable before, and stay so.

**Cost.** Each replica stores its own bases. One can stay beyond its share of the disk while the archive fails.

**Test.** `TestBaseIsRetainedUntilItIsArchived`, `TestBaseOfAPeerDoesNotCount`, `TestCloseArchivesTheMissingBase` failed
in a build with the backup and archive fixes disabled. The four cases pass on real processes; the one that repeats a
restore needed `--history`.
