# 8612: A replaced history commits an op that it had overwritten

**Found by** seed 7510519 of `ticketing-promotions`.

**Effect.** A view had replaced op 232 of the earlier primary, and committed two ops. The disks with those were lost, and another region was promoted. The earlier primary and a refilled
replica then executed its op 232, which no client had been acknowledged. `tail --lost` reads that log. Its exit code in this case was not checked.

**Cause.** `commitReplacedLog` counted refilled disks for its majority. They have copied the op, and have forgotten the view that overwrote it. So has a disk that has lost the end of its log.

**Fix.** Only disks with `HasCompleteLog` count. A log that ends before `ReplacedHead` announces that position as lost, so that its peers know. `tail --lost` counts the same disks, and otherwise
executes the last ops itself and lists them as unconfirmed.

**Tests.** `TestReplacedHistoryDoesNotCountARefilledDisk` and `TestReplacedHistoryDoesNotCountADiskThatHasLostItsLastOp` replace the test that ran the seed, which passes. On real processes,
`TestLostListHasTheUnconfirmedOpsOfARefilledMajority`.

**Cost.** A field in the feed's status. In this case the command needs the admin role.

**Limit.** A rebooted disk still counts, since a power loss erases the last commit, and an old copy looks the same. `tail --lost` exits with 1 if its proof needs such a disk, unless `--no-old-disk` excludes that.

**Still open.** See `TestKnownBugReplacedHistoryCountsAnOldCopyOfADisk`.
