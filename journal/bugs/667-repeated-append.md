# 667: An append that was repeated after an unknown outcome was duplicated

Found by a model-run review of the known issues. The HTTP page and the error message said to repeat it, and neither Go
nor the command took a key.

**Cause.** A retry and a new append of equal events have equal bytes, so only an identity tells them apart.

**Fix.** `eventlog.AppendWithKey` and `append --idempotency-key` take the HTTP API's key. The page and the message
advise a repetition only with one.

**Cost.** None.

**Test.** `TestKeyedAppendIsRepeatedWithoutADuplicate`, and on real processes
`TestRepeatedAppendCommandWithAKeyAppendsOnce`.

## Why it stays open

Each remaining case has two runs in which the cluster receives the same bytes at the same times.

- `TestKnownBugRepeatedAppendWithoutAKeyIsDuplicated`: a caller loses a response and repeats its append, or it receives
  the response and appends an equal event, which is legal. The first needs one event, the second two.
- `TestKnownBugRetryAfterTheKeyWindowAppliesAgain`: a proxy delays a retry beyond the window, or the caller uses the key
  for a new request after it, which the manual of 2c04144 allows. The first must not apply, the second must. Forbidding
  the second would need every key for ever, which bounded memory cannot keep.

Entry 1000 covers the order of a write that has timed out.
