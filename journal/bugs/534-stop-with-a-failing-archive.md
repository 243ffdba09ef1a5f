# 534: A stop with a full archive exited with 0

**Found by** a model-run test of recovery. Ten sales were unarchived, and no exit status or log line said so.

**Cause.** The result of the last pass was dropped.

**Fix.** The replica names the unarchived ops and exits with 1.

**Cost.** Scripts that stop such a replica see a failure.

**Test.** `TestCloseReportsUnarchivedOps`, `TestStopFailsIfCommittedOpsAreNotArchived` failed in a build with the backup
and archive fixes disabled. The case passes on real processes.
