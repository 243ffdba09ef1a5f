# 533: A graceful stop left the last sale out of the archive

**Found by** a model-run test of the backup tools. After SIGTERM under load, 9 of 54 restores lacked the last sale.

**Cause.** The log learned of a commit only at a tick. A primary can also commit an op that its own disk lacks.

**Fix.** The replica marks its final commit before it closes the log, and hands over the committed prepares that are
only in memory.

**Cost.** None.

**Test.** `TestCloseArchivesEveryCommittedOp` failed in a build with the backup and archive fixes disabled. 0 of 30
restores of the case lack the sale.
