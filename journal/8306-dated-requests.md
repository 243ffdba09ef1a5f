# 8306: Dated requests refuse correct callers (open)

The bugs are those of [7406](bugs/7406-late-redeliveries.md): a redelivery applies once its key has expired, or an hour after its hold has ended or was rejected.
[7017](checks/7017-check-of-the-arguments.md) proposed that the cluster refuse a request that is older than its records.

**Tests.** `TestKnownBugRetryAfterTheKeyWindowAppliesAgain`, `TestKnownBugHoldAppliesAgainAnHourAfterItsRelease` and the last case of `TestKnownBugRejectedCallAppliesAtItsRedelivery`.

## Failed attempt

A client library cannot date a request by itself: after a crash, or from a queue, a redelivery is a new call of a new client. The only date that a caller of 0.5 stores is
that of a UUIDv7. So commit 51b55f2c refused to start a reservation whose UUIDv7 is 50 minutes old, and only looked up a key that is a UUIDv7 of more than 10 minutes.
Its two tests showed that both redeliveries were then refused. Commit 53d18c29 reverts it, because it also refused these, which the manual of 0.5 allows:

| Caller | Test that failed |
| --- | --- |
| Uses yesterday's order ID as the reservation ID | `TestFirstHoldAcceptsAnOldUUIDv7` |
| Uses yesterday's payment ID as a key. It got 410 at each try. | `TestFirstRequestAcceptsAnOldUUIDv7AsItsKey` |
| Holds again, with a new `attempt`, for an order that has been empty | `TestEmptiedOrderAcceptsANewAttemptAfterAnHour` |
| Has a clock that is an hour slow, so that a new ID does not help either | `TestFullTableRefusesHoldsRatherThanForgetUndatedIDs` |

The first three could never be served under their IDs, and the last not at all. Other IDs, such as those of the expected-to-fail tests, kept the bug.

Two variants were not built. A mark in the IDs that the clients draw would spare the first two callers but not the others, and its bits would come from the 74 random ones.
An optional field for the time of the first delivery would break nobody, but would change nothing by default.

## Why no fix exists that serves every caller of 0.5

Such a caller may send any ID or key, once, with no other date, and that first request must apply. The counting argument of 7406, which 7017 accepts for undated requests, then gives
two logs with one state, of which only one has used the ID. The request must apply after one, and be refused after the other. A required date is a fix, and refuses every write of every
program for 0.5 until it stores one.
