# 667: An append that was repeated after an unknown outcome was duplicated

Found by a model-run review of the known issues. The HTTP page and the error message said to repeat it, and neither Go
nor the command took a key.

**Cause.** A retry and a new append of equal events have equal bytes, so only an identity tells them apart.

**Fix.** `eventlog.AppendWithKey` and `append --idempotency-key` take the HTTP API's key. The page and the message
advise a repetition only with one.

**Open.** Without a key nothing can detect a repetition, because equal events are legal. Bounded memory must forget a
key, so a retry after its window is new. Two HTTP requests share no session, so nothing orders a timed-out write before
its caller's next one; its deadline bounds the delay.

**Cost.** None.

**Test.** `TestKeyedAppendIsRepeatedWithoutADuplicate`, and on real processes
`TestRepeatedAppendCommandWithAKeyAppendsOnce`. The rest has `TestKnownBugRepeatedAppendWithoutAKeyIsDuplicated`,
`TestKnownBugRetryAfterTheKeyWindowAppliesAgain` and `TestKnownBugTimedOutWriteAppliesAfterTheNextOne`.
