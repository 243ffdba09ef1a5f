# H8: a client stayed at a gateway that lacked its credential

**Found by** a model-run test of the HTTP clients.

**Symptom.** With a new credential and one isolated gateway, half of the Python and Java clients failed every call with `unauthenticated`.

**Cause.** Status 401 was final, and did not leave the node.

**Fix.** It is a failure of the node, like `wrong_cluster`. It ends a call or a feed once every node has refused or is unreachable.

**Test.** `TestClientLeavesTheGatewaysThatLackItsCredential`, `TestRefusalOfEveryReachableGatewayEndsTheCall`.

**Cost.** A call with a wrong credential tries every node, and lasts until its timeout if one is silent.
