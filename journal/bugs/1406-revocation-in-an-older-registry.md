# 1406: `status` was healthy although no node enforced a revocation

**Found by** a model-run test of the operator's tools. The operator's registry was two changes behind that of the nodes. After a
revocation there, `status` on that machine was healthy, and the credential still worked.

**Cause.** `status` compared only the nodes with the highest revision.

**Fix.** It also reports a local registry that differs from that one.

**Cost.** `status` is degraded on a machine with an outdated copy, even if nothing was changed there.

**Test.** `TestStatusNamesAnOlderRegistryOfThisMachine` fails without the fix.
