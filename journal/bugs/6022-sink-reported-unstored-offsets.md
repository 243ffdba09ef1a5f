# 6022: `status` showed no lag for a sink that stored nothing (F4)

Found by a model-run test of the feed and the sink.

**Effect.** With a full database, the consumer `postgres` had a lag of 0, and so had `lag_ops`.

**Cause.** A subscription reports a batch at the next `Receive`, but the sink receives ahead of its commits. The metric was sampled only after a
subscription had lived for 1 s.

**Fix.** `SubscribeConfig.ReportsExplicitly` leaves the report to `ReportOffset`, which the sink calls after each commit. The metric is also sampled
at the start.

**Tests.** `TestSinkReportsOnlyTheOffsetThatItHasStored`.

**Cost.** None.
