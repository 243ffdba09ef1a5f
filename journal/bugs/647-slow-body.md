# 647: A slow body got 504 from a healthy cluster

Found by a model-run test of the HTTP API, the commands and the access rules. A body that took 11 of its 15 s got 504 at
once, and applied.

**Cause.** The timeout of 10 s started before the body was read.

**Fix.** A POST starts it after the body.

**Cost.** None.

**Test.** `TestRequestTimeoutStartsAfterTheBodyAndSurvivesAHalfClose`. A rerun on real processes got 200.
