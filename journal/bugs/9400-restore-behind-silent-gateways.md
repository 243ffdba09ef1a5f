# 9400: Silent gateways kept Go and TypeScript HTTP clients from a restore (CL1)

Found by a model-run test of the clients. It is a regression of 8504.

**Effect.** With three or more learned gateways that dropped packets, every call of `HTTPClient`, `AppendWithKey` and `HttpClient` failed until the process restarted.

**Cause.** A client followed only after a failure at every address within one call, which has time for three silent ones.

**Fix.** When a pinned client meets a history that it could adopt, it probes all addresses concurrently for 4 s. Any response that names no other history ends the round without a change.
Calls share the round, and their deadlines do not shorten it, so a short call cannot take a slow node for a silent one. A rehearsal names no history, and starts no round.
Keeping failures across calls lost: they become outdated, and each silent gateway would still cost 10 s.

**Tests.** `TestGoCallFollowsARestoreOnlyIfAllOtherGatewaysAreSilent`, `http-restore.test.ts`.

**Cost.** One request per address in each round. An earlier gateway that needs more than 4 s counts as gone. One that answers without its replicas ends the round, which leaves the earlier rule.

**Still open.** See `TestKnownBugGatewayWithoutReplicasBesideSilentOnesHidesARestore`. It covers only Go.
