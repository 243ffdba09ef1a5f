# 648: A half-closed request got 503

Found by a model-run test of requests, commands and reads. A caller that shut down its sending side got `unknown` from a
healthy cluster, and its hold applied.

**Cause.** net/http cancels the request's context at the end of the input.

**Fix.** The router ignores that cancellation, and keeps the timeout. Streams and imports still end with their caller.

**Cost.** The request of a disconnected caller keeps its connection slot for up to 10 s.

**Test.** `TestRequestTimeoutStartsAfterTheBodyAndSurvivesAHalfClose`. In a rerun on real processes all 40 holds got
200.
