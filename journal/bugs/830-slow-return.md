# 830: Clients returned late to a recovered gateway

In a model-run test, 63 to 101 of 150 clients had returned a minute after an outage of 75 s.

**Cause.** Each failed dial halved the probability of a return.

**Fix.** In both clients, only the loss of a working connection or an error frame does. With only two gateways, the backoff of the missing standby also delayed that dial by minutes; it now ends after 50 s.

**Cost.** Each client dials its dead preferred gateway every 15 s on average.

**Tests.** `TestFailedDialsDoNotDelayTheReturnToARecoveredGateway` and `TestOnlyOtherGatewayIsDialedEveryMinute` fail without the fix. A rerun on an overloaded machine counted 111, 120 and 111 of 140 clients after 20, 40 and 60 s, and so missed its bound of 115; clients made about 170 moves per 20 s meanwhile. A second rerun, on four other cores, had about 70 such moves and counted 129, 142 and 136 of 152.
