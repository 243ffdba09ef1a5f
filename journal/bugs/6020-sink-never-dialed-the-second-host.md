# 6020: The sink never dialed the second host of its URL (F1)

Found by a model-run test of the feed and the sink.

**Effect.** While the first host dropped packets, the sink never reached the promoted standby.

**Cause.** One deadline of 10 s covered all hosts, and the first used it up.

**Fix.** The deadline is the driver's `ConnectTimeout`, which applies to each address.

**Tests.** `TestSilentFirstHostLeavesTimeForTheSecond`.

**Cost.** None.
