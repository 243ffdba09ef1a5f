# `tail --lost` exited with 0 without the sales of removed replicas

**Found by** reading, during the fix of journal 6105.

**Symptom.** After a promotion and the removal of the old voters, the command printed a warning and no sale, and exited with 0.

**Cause.** Only a member that did not answer made the list incomplete. A removed replica is not asked.

**Fix.** Both now fail the command under one condition: no majority of some replaced history answers.

**Test.** `TestListIsIncompleteIfOnlyRemovedReplicasMayHaveTheReplacedHistory`.

**Cost.** The cluster file does not say when a replica was removed, so one that left before the fork has the same effect.
A model-run test has confirmed that (N-refork-4). The fix stays, since a false failure is better than an incomplete list with exit code 0.
