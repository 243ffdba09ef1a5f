# 7102: A repetition succeeded for a history that an unknown promotion had replaced (rest of M2)

**Found by** reading (journal 6121).

**Symptom.** One machine promoted west, and another one east. With east down, the first machine's `--promote-region west` exited with 0 and
began no history. East's return then fenced west. `--trust-disk` did the same.

**Cause.** The operator's record counted as proof that no later promotion exists. It proves that only for its own machine.

**Fix.** `checkRepetition` asks whether a majority of another region, or of the learners, gives no log. If so, the command exits with 0 only
for a history that it has begun itself.

| The earlier run | The repetition |
| --- | --- |
| Has finished | Changes nothing, and exits with 1. With `--abandon-inherited-log` it forks. |
| Was interrupted, or has exited with 3 | Waits until that history serves, and forks it, which loses nothing. The sales are still paused. |

Forking at every repetition was dropped, because it would pause the reopened sales. Refusing every one was dropped, because the repetition
after exit code 3 would then never succeed. The second fork waits 10 minutes, or a state that takes over 30 s to load would fork for ever.

A promotion on another machine *during* a run is concurrent with it, and the two IDs order them.

**Tests.** `TestRepetitionSucceedsOnlyWithAForkWhileAnotherRegionIsSilent`, `TestRepetitionOfAnUnfinishedPromotionBeginsTheLatestHistory`,
`TestHistoryThatResumesWhileAnotherRegionIsSilentRequiresARepetition`. Three tests had the inputs of this bug. Two in
`repeated_promotion_test.go` now expect exit code 1, and in `TestPromotionCanBeRepeatedDuringItsElection` most of the old region answers.

**Cost.** That exit code, and a second end of the sessions after an interrupted run.
