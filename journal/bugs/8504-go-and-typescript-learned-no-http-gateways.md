# 8504: The HTTP clients of Go and TypeScript learned no gateways

Found by a model-run comparison of the four languages after 7005.

**Effect.** `HTTPClient`, `AppendWithKey` and `HttpClient` failed for good once their configured nodes were replaced, while the binary clients beside them went on.

**Cause.** They used only their configured addresses, and an event log had no `/v1/gateways`.

**Fix.** After a response or a progress line with another digest, they read the list from that node, by the rule of 7005. Learned addresses follow the configured ones, so a
client moves only after a failure. The commands have the cluster file, and learn nothing.

**Tests.** `TestKeyedAppendLearnsTheGateways`, `TestHTTPClientLearnsTheGateways`, `http-gateways.test.ts`.

**Cost.** The first call, and one after each change, takes one more round trip, and at most 1 s more. 8901 to 8904 repair its regressions.
