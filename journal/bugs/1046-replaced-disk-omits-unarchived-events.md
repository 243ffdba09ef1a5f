# 1046: Replacing each disk lost an event log's unarchived events

**Found by** two model-run tests, of retention and of the operator's tools. With a failing archive, up to a quarter of the
events was in no log and no archive afterwards. A moved archive could not serve the same ops.

**Cause.** The log was recycled up to the archived op, past the last checkpoint before it. A replacement installed the next
checkpoint, and so skipped the ops between.

**Fix.** While its archive lags, an event log recycles a segment only if a checkpoint lies between that segment and the
archived op. It retains every checkpoint at first, and thins them as before.

**Cost.** With a failing archive the log is full up to one checkpoint interval sooner. One small file per checkpoint.

**Test.** `TestEventLogKeepsTheOpsFromTheBaseOfItsUnarchivedOnes` failed before. The three original cases pass.

A start on a full disk had the same mistake (`TestOpenOnAFullDiskKeepsTheBaseOfUnarchivedOps` failed before). It now archives up
to a checkpoint first, which takes longer. [Entry 1140](1140-catch-up-skipped-unarchived-events.md) covers the state transfer.
