# 1020: A simulator test measured no wait while every request waited

**Found by** `TestFullLogsOfAMajorityStopRequestsUntilThereIsSpace`, after [entry 507](507-losses-outside-the-assumptions.md) had shifted its timing.
It reported a longest wait of 0 s.

**Cause.** `measureLongestWait` ignored requests that were pending at its start, so it measured nothing if all clients were blocked already.

**Fix.** They count from that start. The workload and the bounds are unchanged, and each upper bound now covers those requests too.
