# A pooled reply waiter hung a test

**Found by** repeating the tests of half-closed connections.

**Symptom.** `TestRequestTimeoutStartsAfterTheBodyAndSurvivesAHalfClose` hung at times after a test with a real server.

**Cause.** It took a waiter from the pool. That channel was made outside its synctest bubble, so the bubble's clock never advanced.

**Fix.** A request without a connection, which never returns its waiter, takes none from the pool. The test is unchanged. **Cost.** None.
