# 1320: A subscription retried a malformed stream without end

**Found by** a model-run test whose mock replica sent a malformed stream. The Go subscription retried it for 10 minutes, whatever
its `Timeout`, and reported nothing.

**Cause.** Every stream that a replica had accepted restarted the timeout, because an idle stream has no change to show. So did one
that ended at once, empty or with a malformed or unexpected block.

**Fix.** A stream without a change restarts the timeout only if it was open for a second, or the subscription itself has left it.
So a replica that always waits that long before its malformed block is still retried.

**Test.** `TestSubscriptionFailsIfEveryStreamEndsWithoutAChange` failed before. `TestIdleStreamThatEndsRestartsTheTimeout` covers the
idle stream. Both use mock replicas: no fault is known that makes a real replica send such a stream.
