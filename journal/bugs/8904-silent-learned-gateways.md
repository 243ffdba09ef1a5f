# 8904: Silent learned gateways delayed the return to a configured one (TR4)

Found by a model-run test of 8504, whose regression it is.

**Effect.** A firewall hid 7 of 8 gateways. After a restart of the configured one, TypeScript failed 6 of 8 calls and its subscription, and Go 1 of 8.

**Cause.** A client tried all learned addresses first, and TypeScript gave one connection attempt the whole timeout.

**Fix.** A configured address recurs after every two learned ones, and TypeScript connects for a third of the timeout, at least 1 s, as Go does. So a call of 3 s or more reaches one.
Alternating the two kinds would leave a call only one learned gateway when the configured one is gone and silent.

**Tests.** `TestConfiguredAddressRecursAmongTheLearnedOnes` and `http-gateways.test.ts` check the order. The connect timeout was checked only on real processes, with dropped packets: no call failed.

**Cost.** Every third attempt may go to a configured gateway that is gone. With one configured address, a learned gateway that accepts a connection and never answers takes one call's whole timeout.
