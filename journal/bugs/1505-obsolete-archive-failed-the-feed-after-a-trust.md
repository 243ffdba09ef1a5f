# 1505: An obsolete archive directory failed the feed after a trust

**Found by** a model-run check of entry 1180. An archive was pruned, and renamed with all its files. After the runbook "Lost majority",
`status` was degraded and `tail` failed because of the old path.

**Cause.** A new history ID discarded `archive-ranges.json`, so the replica expected every op from 1.

**Fix.** A successor history keeps the record of its predecessor, whose ops it serves. It costs nothing.

**Tests.** `TestDeletedEarlierArchiveStaysToleratedInASuccessorHistory` fails without the fix. The original case passes.
