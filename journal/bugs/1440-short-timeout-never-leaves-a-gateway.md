# 1440: A client with a short timeout never left a failed gateway

**Found by** a model-run fault test. Go clients with a latency of 244 ms and a deadline of 400 ms had no result for 90 s after
their gateway was paused or cut off, although each had a working standby.

**Cause.** The policy timed only pending requests. A request is late after twice the smoothed latency, and these were abandoned
before that. Each sequential request also restarted the silence, so the gateway was never pinged. TypeScript had the same rules.

**Fix.** The window keeps the sequence and start time of the first abandoned request, until it or a later one has a reply, or the
connection changes. That request can be late, its results enter the smoothed latency, and the silence continues after it. A move
from every gateway that reports no primary lost: it copies requests after each common outage, and misses a gateway that is only slow.

**Cost.** 16 bytes per session. In the fleet model, an overload in which every request times out causes no move, and up to 3.8%
extra frames instead of 1.9%. An abandoned request that never gets a reply can cause one move.

**Tests.** `TestClientWithAShortTimeoutLeavesAFailedGateway`, `TestSequentialRequestsWithAShortTimeoutDetectASilentGateway` and
"leaves a silent gateway although each request times out" in TypeScript failed before.
`TestClientsWithAShortTimeoutStayInACommonOverload` checks the other direction. The policy vectors abandon no request, and are unchanged.
