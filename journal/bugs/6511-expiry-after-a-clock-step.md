# 6511: An expiry left connections open after a clock step (N-clients-5)

**Found by** a model-run test of the clients. A gateway's clock passed `--expires` and was corrected. At the real expiry, binary clients stayed.

**Cause.** A node forgot an expiry time that it had passed, so no new generation made it check its connections.

**Fix.** It also keeps the last passed expiry time, and starts a generation when the clock is before that again.

**Test.** `TestExpiryStartsAGenerationAfterTheClockHasSteppedBack`. **Cost.** None.
