# 651: The retry of a keyed write got 404 `not_applied`

Found by a model-run test of the HTTP API, the commands and the access rules, and by a model-run check of recorded
client histories. After an import, a capacity reduction or the deletion of its show, the retry of an applied write was
rejected.

**Cause.** Labels and ranges were checked against the current state before the key was looked up.

**Fix.** After such a rejection the node looks the key up, with a pack whose deadline has passed, which applies and
records nothing. If the key is in use, the node encodes the events without the range check, resolves the labels of removed
seats and deleted shows in a replica's state, and lets the key table compare them. That state keeps the last 262,144
labels that deletions have freed.

**Cost.** A keyed write with a rejected label takes one more commit, in a pack of its own. The kept labels need rules
version 3, five more arrays in a checkpoint, and up to 32 MiB that no deletion frees.

**Test.** `TestKeyedRetryReturnsItsFirstResultAfterItsSeatsHaveChanged`,
`TestKeyedRetryInADeletedShowIsNeverReportedAsNotApplied` and
`TestKeyedRetryInADeletedShowReturnsItsFirstResultOnAnotherNode` failed before their parts of the fix. All
original cases get their first result on real processes.

## Why it stays open

A retry still gets 410 with the outcome `unknown` if more labels than that are freed within its key window
(`TestKnownBugLaterDeletionsEvictTheLabelsOfAKeyedRetry`), or if 2c04144 freed its label. Without the label, a retry and
another request under a reused key look alike, so returning the stored results could acknowledge the wrong one.

An attempt paused the reclamation instead of evicting a label that is younger than the key window. The labels stayed readable, but
deletions no longer freed space: with the limits of that test, the sixth show got `state_full` although the other five were deleted.
Deleting shows is the remedy for a full table, so the attempt was undone.

A second attempt kept as many labels as the label table's ceiling. On real processes, a replica then needed 41 GiB more address space,
and each import and deletion of a million labels added 220 to 250 MB that nothing frees, against 7 to 22 MB. The test still failed, because
its deletions exceed that ceiling too. It was undone.

No store of labels can be complete: imports and deletions within one key window have no bound, so it must evict or refuse them. That
leaves a record per key, which was not built. A digest of the labels would not suffice, because the first response has the section ID and
the label of every seat: up to 3 KiB per event, where the key table has 32 bytes. For labels that 2c04144 freed, no fix is possible.
