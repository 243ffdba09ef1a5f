# 9403: Silent learned gateways ended a Python or Java subscription (CL4)

Found by a model-run test of the clients. 8904 had repaired only Go and TypeScript.

**Effect.** A firewall hid 11 of 12 gateways. A restart of the configured one ended the subscriptions.

**Cause.** They tried every learned gateway, for 5 s each, before the configured one.

**Fix.** A configured node follows every two failed learned ones.

**Tests.** `test_returns_to_a_configured_node_after_two_learned_ones`, `DiscoveryTest`.

**Cost.** Every third attempt may go to a configured gateway that is gone.
