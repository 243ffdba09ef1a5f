# 947: An outage stopped idle clients for good

In a model-run check of [831](831-idle-session-expires.md), only one of three gateways knew a new credential. A pause of the replicas stopped 80 of 90 idle clients with `access denied`, and none of 2c04144.

**Cause.** An idle client without a standby closed its connection before it had another. The refusals of the other gateways then ended it.

**Fix.** In both clients it keeps the connection, and moves once another gateway reports a primary.

**Cost.** If no other gateway accepts it, it keeps dialing until its next request or refresh.

**Tests.** `TestOutageDoesNotEndAnIdleSessionThatOtherGatewaysRefuse` fails without the fix. In a rerun no client stopped, and the case of 831 still passes.
