# 1220: The shared scan budget starved ordinary searches

- **Found by:** a model-run test of the fix of [625](625-scans-of-many-connections.md), which had caused it. No release has it.
- **Symptom:** `packlog bench` offered 3,000 requests/s with the operations of `stadium`, in 60 sections of 66,000 seats, with 25 ms added to
  each sync. The p99 was 76 ms before that fix, and 6.5 and 8.1 s after it. With sections of 65,000 seats it was 60 ms.
- **Cause:** the budget counted weight in flight, which includes the commit. So a loop admitted 8 first searches per commit latency,
  although execution had no backlog. A connection's later requests waited behind its search. `waiting_clients` omitted such connections.
- **Fix:** while connections wait, each reply that waited less than 10 ms for execution adds its weight to the budget. One that waited more than
  35 ms subtracts it, down to the former budget. The extension also halves in about 2 s. `waiting_clients` counts both queues.
- **Cost:** expensive searches that directly follow a flood of cheap ones can fill the extended budget once. A primary that reports no timing
  leaves the budget fixed.
- **Tests:** `TestScanBudgetGrowsWhileExecutionHasNoBacklog` and `TestWaitingClientCountIncludesScanWaiters` failed without the fix.
- **Rerun:** the p99 was 78 and 81 ms. The case of 625 had a median of 72 ms without this change, and 71 ms with it.
