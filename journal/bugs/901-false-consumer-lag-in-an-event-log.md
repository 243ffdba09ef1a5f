# 901: An event log warned of the loss of an offset that it keeps

Found by a model-run test of the retention fixes. `status` was degraded for a consumer at "99% of the retained changes", in an event
log that deletes nothing.

**Cause.** The percentage still referred to `retention_bytes`.

**Fix.** It is 0 if the log is never recycled, as it is for an archived offset.

**Cost.** Only `consumer_lag_seconds` and `consumer_lag_ops` show such a consumer.

**Test.** `TestConsumerUsesNoRetentionOfALogThatKeepsEveryOp` fails without the fix. On real processes the metric is now 0.
