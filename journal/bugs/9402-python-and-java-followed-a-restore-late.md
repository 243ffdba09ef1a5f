# 9402: Python and Java followed a restore only after several failed calls (CL2)

Found by a model-run test of the clients.

**Effect.** About one call per learned gateway failed with `wrong_cluster`, each after 30 s if the gateways were silent.

**Cause.** Only a discovery that itself got `wrong_cluster` checked the lineage, and it usually asked a dead node.

**Fix.** Any `wrong_cluster` starts the check: within the first half of that call, or else before the next call or stream. The check asks the refusing node first, and ends at once
unless that has replaced the pinned cluster. The conditions for following are unchanged.

**Test.** `TestOneCallFollowsARestoreBesideSilentGateways`.

**Cost.** One more request per `wrong_cluster`. 9590 has replaced the sequential check.

**Open.** The binary clients of Go and TypeScript have one dial at a time, and its timeout doubles with the failed rounds (`TestKnownBugSilentGatewaysDelayABinaryClientAfterARestore`).
Concurrent dials would change the connection policy of both, and were not attempted.
