# 530: A backup during a view change lacked a sale

**Found by** a model-run test of the backup tools. With slow syncs, `backup` right after a failover exited with 0
without the last sale.

**Cause.** It required only the highest commit op. A new primary serves before it has committed the ops of its
predecessor.

**Fix.** It requires the head op of a verified majority, waits until that is committed, and checks the header of the
stream.

**Cost.** A further round of status calls.

**Test.** `TestDownloadWaitsForTheOpsOfThePreviousView` failed in a build with the backup and archive fixes disabled. 0
of 20 backups of the case lack the sale, in two runs.
