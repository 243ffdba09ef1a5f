# 7406: Late redeliveries and abandoned writes apply (K47, K48, open)

Found by model-run readings of the manual, which states them. [2081](../checks/2081-issues-without-a-fix.md) has an earlier check.

## Why no fix exists

An [independent check](../checks/7017-check-of-the-arguments.md) has refuted some or all of this, and [8302](8302-early-release.md) and [8306](../8306-dated-requests.md) have the attempts.

**A retry after the key window** (`TestKnownBugRetryAfterTheKeyWindowAppliesAgain`), **and a hold an hour after its release**
(`TestKnownBugHoldAppliesAgainAnHourAfterItsRelease`). A key is any 1 to 255 bytes, and a reservation ID any 16. The state is finite, while a hold and its release
can be repeated without end on one seat. So there are two different sets of used IDs that give one state, and an ID that is in only one of them. Its next request must be refused
after the first log and applied after the second. The only way out is to stop accepting new IDs for good once the table is full, which takes a minute at the rated load.
A longer window moves the limit.

A date in the ID avoids that, but only if the cluster refuses *every* unknown ID with an old date, first uses included. The manual lets a caller use any key and any
reservation ID, and the natural ones, the IDs of an order or a payment, are often UUIDv7s that were drawn hours or days before a refund or a hold. Those callers would be refused
for ever, and the bug would remain for all other IDs, including those of both tests. That option was not built.

**An append without a key** (`TestKnownBugRepeatedAppendWithoutAKeyIsDuplicated`). A restarted process that repeats an event, and one that appends an equal event on
purpose, send the same bytes. Deduplication would lose the second one's confirmed event.

**An HTTP write without a fence** (`TestKnownBugAbandonedWriteWithoutAFenceAppliesAfterALaterOne`). In one run, a caller sends a hold, gives up, and sends a release. In
another, two callers with one credential send the same two requests, and the first keeps waiting. If a proxy delays the hold and its close, the cluster receives the same bytes at the same times:
the release, then the hold on an open connection. The second run must apply the hold. So the request needs an identity of its caller, which is the fencing token. Requiring it would
refuse every HTTP write that follows the manual of 0.5, and a caller that sends one but no fence would be as before.

**Labels of a deleted show** (`TestKnownBugLaterDeletionsEvictTheLabelsOfARedelivery`). Shows can be created and deleted without end, so their labels cannot all be kept.
The answer, 410 with the outcome `unknown`, is true.
