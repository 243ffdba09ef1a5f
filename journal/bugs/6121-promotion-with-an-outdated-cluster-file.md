# The rest of M2: an outdated cluster file made a promotion look like a repetition

**Found by** reading (journal 6102).

**Symptom.** West was promoted, and later east. With the cluster file from between the two, `--promote-region west` exited with 0 without a fork.

**Cause.** The roles in the file counted as proof that west's promotion was the last one.

**Fix.** Only the operator's record proves a repetition. Without one the command forks the serving history, which loses nothing.
`TestPromotionWithoutARecordIsNoRepetition` shows it. `TestPromotionCanBeRepeatedDuringItsElection` had the inputs of this bug, and now passes the first run's record.

**Remains.** If the record is outdated too, the inputs equal those of a true repetition
(`TestKnownBugPromotionWithAnOutdatedFileAndRecordBeginsNoHistory`). Only a fork at every repetition would cover that, and the runbook
promises that a repetition changes nothing.

**Cost.** A repetition on a machine without the record pauses the sales again.
