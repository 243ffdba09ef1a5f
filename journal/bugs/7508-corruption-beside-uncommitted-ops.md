# 7508: A corrupt record or chunk stops a bare majority (K28, K29; open)

Found by model-run tests of recovery. [1250](1250-tentative-checkpoint-lost-events.md) has the first failed attempt.

**Attempt.** No replica executes an op before its commit, so the primary always has a committed state.

| Case | Result |
| --- | --- |
| A corrupt record, with requests in flight | `trust-state` ends the wait. But every request takes a second round trip, and `TestResultTakesOneRoundTripBetweenTheReplicas` fails. Not kept. |
| A corrupt record of an event log | Unchanged: a checkpoint would skip events that only the stopped replica has. |
| A corrupt chunk of the only checkpoint | Unchanged: no majority can confirm a later checkpoint, and the test has no operator. |

**Not tried.** Undo data for each uncommitted op would give the first result without the round trip. The event log needs a log whose gap can be filled later.
The chunk needs a catch-up from the archive, or parity in the checkpoint.

**Tests.** The README names the expected-to-fail tests.

**Cost.** None.
