# 1461: The wait for the backups' results counted as execution

**Found by** comparing the stages of `TestDelaysReachTheClients` in two builds. With links of 30 ms, `execution` had grown from 2 ms to 62 ms.

**Cause.** That stage ended when the result was sent, which is a round trip later since the replicas compare ticketing results. The other
applications already had that wait. It misled `status` and the benchmark. A gateway also reads the stage as a backlog, so a round trip of 10 ms
between replicas would have prevented the extension of the scan budget ([1220](1220-scan-budget-starved-searches.md)). That effect was not run.

**Fix.** `execution` ends with the primary's own result, and the wait counts under `sync`.

**Cost.** One more reading of the clock per prepare. A backlog on the backups alone does not shrink the scan budget.

**Test.** `TestWaitForTheResultsOfBackupsIsNoExecutionDelay`. On real processes `execution` is below 3 ms again.
