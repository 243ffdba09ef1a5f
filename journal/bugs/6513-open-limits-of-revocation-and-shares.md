# 6513: What remains open in revocation and shares (K56, K58, K59)

**Found by** a model-run audit: two known-bug tests had been deleted although their bugs still show, and two documented limits had no test.

**K56.** The examples for curl and Prometheus now trust `servers.crt`, and `renew` says to copy it. HAProxy failed every health check with that
file, since it needs a chain to a root, so it keeps `authority.crt`; its checks carry no token. A browser hears only from the holder of the key.

**K58.** A joined gateway now stops (6507). A node of the cluster file is named instead. The same lease would stop an isolated replica's
status and `recover`, and would end the sales of a deployment whose listed gateways have never reached an admin address.

**K59.** Every credential may take half of the free keys, so the 16th got none in a small table. A guaranteed share needs a bound on the number
of credentials, or eviction, which would apply a retry twice. Counting held seats before a limit would cost every hold an account. Neither was built.

**Tests.** `TestKnownBugRevokedNodeKeyPosesAsAServerToHTTPCallers`, `TestKnownBugListedNodeWithoutAnAdminPathAcceptsARevokedToken`,
`TestKnownBugCredentialsInTurnExhaustTheKeys`, `TestKnownBugSeatsHeldBeforeALimitDoNotCount`.
