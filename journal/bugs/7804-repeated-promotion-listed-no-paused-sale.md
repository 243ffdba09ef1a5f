# 7804: A repeated promotion listed no paused sale (REFORK5)

**Found by** a model-run test of journal 7102.

**Symptom.** After an interrupted promotion, the `tail` command that its repetition printed listed nothing, although every sale was paused.

**Cause.** The repetition forks again, and printed the offset of that fork. The first one had paused the sales.

**Fix.** A pending fork records the first op of the earliest unreported fork that it continues, and the command prints that.

**Test.** `TestRepetitionOfAnUnfinishedPromotionBeginsTheLatestHistory`. **Cost.** None.
