# 831: An idle session expired beside its standby

In a model-run test, idle clients stayed on a gateway that was cut off, and their next request got `session_expired`.

**Cause.** Only a session that waited for a reply reacted to a pong that reported no primary.

**Fix.** In both clients an idle session moves too, if it has a standby that reports no outage. Without a standby it reconnects to another gateway.

**Cost.** In an outage of the cluster, an idle client without a standby starts to reconnect at its next refresh.

**Tests.** `TestIdleSessionLeavesAGatewayThatCannotRefreshIt` and `TestIdleSessionWithoutAStandbyLeavesAnIsolatedGateway` fail without the fix. In a rerun all 20 holds succeeded.
