# 1061: An added `ChangeRecorder` renumbered earlier changes

**Found.** A model-run test of the library. A build raised `RulesVersion` and added a recorder. A consumer that resumed
inside an earlier op got 1 of its 3 deposits, without an error. No recorder could have returned the earlier results.

**Cause.** The build decided whether the changes of an op are its events or its records.

**Fix.** From the log's rules version 3, a primary without a recorder sets a flag in each prepare, and later prepares
inherit it until the application's version changes. The changes of such an op are its events in every build.
`CheckRecordedLog` now compares the records too.

**Cost.** A recorder that is added without a new `RulesVersion` has no effect. The ops of 2c04144 have no flag.

**Tests.** `TestAddedRecorderStartsWithItsRulesVersion`, `TestRecordedLogRefusesChangedRecords`. Both variants of the rerun
deliver the three deposits with their results.

## Changed records

A build that changed the records of an earlier version, with equal results, also replayed to other changes. From the log's
rules version 3 the digest of the results therefore covers the records (792). The cost is that a recorder runs even
without a consumer, and that it cannot be removed. `TestFeedRefusesAReplayWithUnversionedRecords` shows it.
