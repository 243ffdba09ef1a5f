# 949: PendingCount included cancelled calls

In a model-run check of [826](826-cancelled-queue.md), the Go client reported 1,000 pending calls of 600. 2c04144 reported 600.

**Cause.** Cancelled calls stay in the queue, whose length was reported.

**Fix.** The client counts and subtracts them.

**Tests.** `TestPendingCountExcludesCancelledCalls` fails without the fix. A rerun reported 600.
