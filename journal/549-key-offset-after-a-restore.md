# 549: A repeated key returned a wrong offset after a restore

**Found by** a model-run test of the backup tools. The offset had the old op and the new history.

**Cause.** The stored result has only the op.

**Fix.** A restore records the earlier history and its last op in the state. Each node reads that list once, at its
first keyed append. A log that ends before rules version 3 must restore to the state hash that it had, so it records
nothing: `TestKnownBugRestoreUnderEarlierRulesRecordsNoHistory`.

**Cost.** One state read per node. Until that has succeeded, a keyed append reports an unknown outcome.

**Test.** `TestKeyedAppendKeepsItsOffsetAcrossRestores` failed in a build with the backup and archive fixes disabled.
The case passes on real processes. A new gateway also served keyed appends in front of replicas of 2c04144.
