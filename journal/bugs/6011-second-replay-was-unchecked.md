# 6011: The feed checked one replay and delivered another (L4)

Found by a model-run test of the library.

**Effect.** With an event that is not deterministic, about one read in eight got a result that no majority had computed, without an error.

**Cause.** A trial replay reproduced the majority's digest, and a second replay then produced the changes. A snapshot had the same flaw, and so did ticketing
wherever it needs a trial.

**Fix.** The trial keeps its digest after each op, and the second replay must repeat it before that op is delivered. Withholding the changes until a logged
digest covers them, as ticketing does first, would not help where the log has none in reach, which is why the trial exists.

**Test.** `TestReplayAfterATrialIsCheckedToo`. **Cost.** Up to 8 MiB per replaying stream.
