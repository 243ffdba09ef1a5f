# 1622: A restore of an event log without `archive_directory` omitted every event

**Found by** a model-run test of the operator's tools, 3 of 3 times. `restore --archive` exited with 0, and the new cluster had no event.

**Cause.** `copyEarlierHistories` had no target, and returned without an error.

**Fix.** `Restore` refuses that cluster file before it replays or writes anything, unless `--allow-missing-events` is given.

**Cost.** An upgrade step for those who restored in this way and read the earlier events with `tail --archive`.

**Test.** `TestRestoreOfAnEventLogNeedsAnArchiveDirectory` fails without the fix.
