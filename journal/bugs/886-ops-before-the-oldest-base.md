# 886: `tail --archive` silently skipped the ops before the oldest checkpoint

**Found by** a model-written review. A model-run check saw it after a prune by 2c04144: ops 104 to 113 were skipped,
with exit status 0.

**Cause.** A missing base was an error only at a start marker.

**Fix.** Without an offset, the command prints all that it can, and then exits with 2 and names the first op that it
could not execute. Pruned ops do not count.

**Cost.** After a prune by 2c04144, or the deletion of old files by hand, exit status 0 needs an offset or a new prune.

**Test.** `TestOpsBeforeTheOldestBaseAreReported` failed before the fix.
