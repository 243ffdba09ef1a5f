# 1048: An empty event log replica panicked on a full disk

**Found by** two model-run tests, of retention and of the operator's tools.

**Cause.** The start applied the retention to a log without a segment.

**Fix.** It skips that step, reports the full disk, and waits. There is no cost.

**Test.** `TestEmptyEventLogReportsAFullDisk` panicked before. The original case passes.
