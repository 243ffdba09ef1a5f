# 769: A stream on a partitioned node delivered nothing

Found by model-run tests of the change feed and of the clients. The node saw no replica ahead of its own, and its
progress lines kept the TypeScript client there.

The status now has `is_isolated`. Without the answers of a majority, such a replica serves only the changes that it has.
An HTTP stream then ends with `unavailable`. A progress line has `waiting` while no replica serves, and then does not
restart the timeout of the TypeScript client. Cost: a following subscription fails if it reaches no majority and no
primary for `Timeout`.

`TestSubscriptionOnACutOffReplicaFails`, `TestStreamOfACutOffNodeEnds` and `subscription.test.ts` failed before the fix.
The original cases deliver 45 of 45 and 25 of 25 holds.
