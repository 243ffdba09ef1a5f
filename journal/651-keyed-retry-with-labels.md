# 651: The retry of a keyed write got 404 `not_applied`

Found by a model-run test of the HTTP API, the commands and the access rules, and by a model-run check of recorded
client histories. After an import, a capacity reduction or the deletion of its show, the retry of an applied write was
rejected.

**Cause.** Labels and ranges were checked against the current state before the key was looked up.

**Fix.** After such a rejection the node looks the key up, with a pack whose deadline has passed, which applies and
records nothing. If the key is in use, the node encodes the events without the range check, resolves removed seats in a
replica's state and a deleted show's labels in its cache, and lets the key table compare them.

**Open.** A node that has not cached a deleted show's labels cannot rebuild the events, and answers 410 with the outcome
`unknown`. Returning the stored results without a comparison would acknowledge another request under a reused key.
Storing each resolution under the key would triple the space for keys.

**Cost.** A keyed write with a rejected label takes one more commit, in a pack of its own.

**Test.** `TestKeyedRetryReturnsItsFirstResultAfterItsSeatsHaveChanged`,
`TestKeyedRetryInADeletedShowIsNeverReportedAsNotApplied`, and for the rest
`TestKnownBugKeyedRetryInADeletedShowLosesItsResultOnAnotherNode`. In reruns on real processes, three of the four cases
got their first result, and the deleted show through another node got 410.
