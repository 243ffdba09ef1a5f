# 6040: `gateway --join` refused the address of a removed replica (M9)

Found by a model-run test of the members.

**Effect.** A gateway that got the IP address of a removed replica could never join.

**Cause.** The check included the entries with the role `removed`, which may not be deleted.

**Fix.** It omits them.

**Tests.** `TestJoinedGatewayMayTakeOnlyTheAddressOfARemovedReplica`.

**Cost.** None.
