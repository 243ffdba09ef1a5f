# 7400: An abandoned keyed append applied after a later one

Found by a model-run test of the clients. [6064](6064-repetition-of-keyed-appends.md) has the first attempt, which was undone.

**Effect.** `AppendWithKey` gave an attempt up in a frozen node. Its event reached the log after the event of the caller's next call.

**Cause.** The event log had no [fences](../6600-late-http-attempt.md). A fence of ticketing is a keyed request with an invalid event, and an event log appends every event.

**Fix.** From rules version 5 the executor records a fence without executing it, and whatever its deadline. The event log sends it as a key lookup, whose
deadline has passed, so earlier rules append nothing and no negotiation is needed. `AppendWithKey` keeps one token per set of addresses and credential,
with the rules of the Python client. A fence never duplicates an event, which the repetition of 6064 could.

**A second bug.** The first run lost two events from the feed. The executor reuses its decoded batches and never cleared `isFenced`, so the default
change feed omitted each later batch at the same index. Only ticketing had fences, and it records its own changes. `Decode` now clears the field.

**Tests.** `TestAbandonedKeyedAppendNeverAppliesAfterALaterOne`, which also reads the feed, `TestKeyedAppendIsSentOnlyAfterThePendingFence` and
`TestExpiredFenceExecutesNothingUnderAnyRules`.

**Cost.** One more pack entry and key lookup per keyed append. After an abandoned attempt, the next call takes one more commit and one key, and is not
applied while it gets neither.
