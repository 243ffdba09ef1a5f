# D8: a paused client sent a write after its timeout

**Found by** a model-run test of the HTTP clients.

**Symptom.** A Python or Java client that was stopped for 10 s in a backoff held a seat 7 s after its timeout.

**Cause.** The deadline was checked only before the sleep.

**Fix.** It is checked after the sleep too, and before the first attempt, which may follow a discovery or a fence.

**Test.** `TestClientThatIsPausedInItsBackoffSendsNothingAfterItsTimeout`.

**Cost.** None.
