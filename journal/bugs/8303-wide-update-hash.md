# 8303: A reused operation ID with an equal short hash got `already_applied`

Found by a model-run reading of the guarantees. This repeats the attempt of [7404](7404-short-hashes.md) with a larger table.

**Effect.** One in 2^32 releases or extensions that reused an operation ID with other arguments, or one in 2^24 of an administrator's, got `already_applied`.

**Cause.** One record had the ID as its key, and 32 bits of the arguments as its value.

**Fix.** From rules version 5, one record says that the ID is used, and another has the arguments as its key. The first has another key than the record of earlier
rules, which keeps its short hash for its hour.

**Tests.** `TestReusedOperationIDWithAnEqualShortHashIsAConflict`, `TestReleaseOfRulesVersion4IsRecognizedAfterTheUpgrade`, `TestRulesVersion5EnlargesTheDefaultTableOfEndedHolds`.

**Cost.** A cancelled order takes three records instead of two, so the default limit grows by half, and so does the memory per cancellation.
`TestSaleThatFillsTheEndedHoldsWithinFiveMinutesContinues` has a table that is larger by half. With three records a home now and then spills, which takes a fourth. So the two tests that
fill a table exactly, `TestFullTableRefusesHoldsRatherThanForgetUndatedIDs` and `TestIDsOfOneDateFillEightTimesTheDirectlyIndexedPages`, keep their numbers and release without an ID.
