# 1720: A comparison of differing results stayed undecided

**Found by** CI: `TestDifferentTicketingResultsCauseAComparison` once waited 60 s in vain for each replica to report the disagreement.

**Cause.** A replica skips a checkpoint while it writes an earlier one, and reports only its latest. So the primary could know a
mismatch with each peer, but no checkpoint with all three hashes. It then requested no further one, and neither did it if the differing
result had already been acknowledged. Until the next periodic checkpoint, such a replica neither exited nor stopped its ticketing feed.

**Fix.** While a live peer has other results, the primary repeats the checkpoint until every live replica has the latest one, at the
doubling intervals of the existing retry.

**Cost.** A few more checkpoints after a divergence.

**Tests.** `TestComparisonIsRepeatedForABackupThatSkippedItsCheckpoint` fails without the fix.
`TestComparisonOfOtherResultsIsRepeatedUntilAllHaveOneCheckpoint` and `TestConfirmedCheckpointsKeepTheIntervalOfTheRepeatedComparison` have the rule.
The test that failed is unchanged. It passed over 400 runs before the fix, so the cause of CI's failure is inferred: a build with a slow first
checkpoint that read its peers' hashes every 200 ms showed the same timeout in 1 of 36 runs, with one replica a checkpoint behind.
