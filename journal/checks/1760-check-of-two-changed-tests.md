# 1760: Check of two changed tests

An independent model-run review found both as strict as before.

**Synced bytes in the simulator (1682).** The check now also accepts the zeros of a hole whose size is synced, and only if the data
before it is synced too. With `Write` instead of `WriteDurably` in the log, `TestRegressionSeeds` fails with "whose bytes are not synced".
`TestContainsSyncedRequiresTheDataAndItsTrailingHoleToBeSynced` covers an unsynced hole, unsynced writes and a missing nonzero byte.

**Exit code of a conflicting append key (1660).** By reading: the test still requires one exact code, the documented 2, and the text 422.
