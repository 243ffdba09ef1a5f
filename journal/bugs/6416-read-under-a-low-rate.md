# A low max-rate refused a read of several steps for ever (C9)

**Found by** a model-run test of credentials and limits.

**Symptom.** With `--max-rate 5`, `GET /v1/shows/1` for 40 sections got 429 at each attempt.

**Cause.** The first step's debt outlasted the request's timeout.

**Fix.** In the last 5 s of its timeout, a later query borrows the rate. Writes never do, or an import would escape the rate.

**Tests.** `TestOnlyALaterQueryBorrowsTheRateBeforeItsDeadline`, `TestBorrowedRateDelaysTheFollowingRequests`.

**Cost.** The credential's next requests get 429 until the rate has repaid that read.
