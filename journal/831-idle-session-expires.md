# 831: An idle session expired beside its standby

In a model-run test, idle clients stayed on a gateway that was cut off, and their next request got `session_expired`.

**Cause.** Only a session that waited for a reply reacted to a pong that reported no primary.

**Fix.** In both clients an idle session moves too, if it has a standby that reports no outage.

Still open without a standby (`TestKnownBugIdleSessionWithoutAStandbyStaysOnAnIsolatedGateway`). No fix was tried.

**Cost.** None known.

**Tests.** `TestIdleSessionLeavesAGatewayThatCannotRefreshIt` fails without the fix. In a rerun all 20 holds succeeded.
