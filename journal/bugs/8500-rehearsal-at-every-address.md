# 8500: A rehearsal at every address captured running clients (H3)

Found by a model-run test of the clients (7010, 7601) and the check in 7017.

**Effect.** Without TLS, a rehearsal that had all addresses of `AppendWithKey` got its events, which were acknowledged and lost. By 6065 the same held for
the other clients. Yet a client with one known gateway, or with one that the restored cluster lacked, followed no real restore.

**Cause.** A rehearsal and a restore sent the same bytes, so the clients inferred the operator's intent from which addresses answered.

**Fix.** The operator records it: `replaced_cluster_ids` in the new cluster file. A client follows only a cluster that names its own there, once no address
serves that. The rules about two gateways and about stopped ones are removed. The HTTP callers of Go and TypeScript pin the cluster of their first response.
A node without the setting also refuses an unpinned caller that names a history with another root, and does not name its own. That protects callers of 0.5.

| Option that lost | Why |
| --- | --- |
| A flag that marks a rehearsal | Forgetting it loses writes. Forgetting the setting costs a restart of the clients. |
| A Boolean setting | A rehearsal with a copy of the production file would inherit it. |
| The new cluster accepts the old ID | A command with the old cluster file would operate it. |

A new process that is configured with only a rehearsal's addresses and no ID is that rehearsal's client. Nothing in its request names another cluster.

**Tests.** `TestKeyedAppendFollowsARestoreButNoRehearsal`, `TestClientWithOneKnownGatewayFollowsARestore` and `TestClientFollowsARestoreThatLacksAGateway` run real
processes, and replace the three expected failures. `TestSessionFollowsASuccessorButNoRehearsal`, `TestClientFollowsOnlyASuccessorOfItsCluster`, `restore.test.ts` and
`TestServerNamesItsHistoryAndRefusesOthers` check each client and the node.

**Repair.** A model-run test found that `AppendWithKey` kept the learned cluster with TLS too, and so failed after a restore with new credentials. A Go caller with a token over TLS now pins
nothing (`TestTrackerPinsNoClusterThatItsCredentialSelects`).

**Cost.** One setting per restore, a bit in the lineage frame, and 51 bytes in the response to a request without `Packlog-Cluster`. Without TLS, a caller that
pins nothing no longer follows a forced quorum with another root, and no HTTP caller follows a newly initialized cluster at the same addresses.
