# 6506: One monitor credential blocked every revocation (C2)

**Found by** a model-run test of credentials. With 128 keep-alive connections per node, `revoke` reached no node, and maps and the feed stopped.

**Cause.** Every authorized connection was exempt from eviction, in one budget for tokens, nodes and operators.

**Fix.** Tokens of any role share three quarters of the connections, and admins one eighth more. A stream that a node reads for a
credential counts for that credential. At the bound the credential with the most loses one. Active connections count too, because a
caller that does not read its response keeps one for ever. Concurrent calls of `/v1/cluster` share one result, since each opened
connections to all nodes with a node's certificate.

**Tests.** `TestIdleConnectionsOfAMonitorDoNotBlockItsRevocation`, `TestActiveConnectionsOfOneCredentialYieldToOthers`.

**Cost.** A replica serves at most 96 feed streams, not 128, which had left no connection for anything else.
