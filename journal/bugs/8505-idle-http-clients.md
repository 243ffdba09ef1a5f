# 8505: An idle Python or Java client missed the replacement of all gateways (partly open)

Found by a model-run test of the clients (7005).

**Effect.** A client that made no call during the replacement failed every later one.

**Cause.** Only a call or a stream read the list.

**Fix.** After 10 s without a response, a daemon thread or an asyncio timer reads it from up to three nodes, and closes the connection. It holds the client only weakly. A forked
Python process starts its own thread at its first call.

A read every 2 s on a kept connection was not built. Each idle worker would count toward `--max-connections` for ever, where a node now closes its connection after 2 minutes.

**Open.** No interval covers a replacement that is shorter, or a paused process. The HTTP clients of Go and TypeScript have no such timer, and none was tried:
`AppendWithKey` has no object whose end could stop one.

**Tests.** `TestIdleClientLearnsAChangedListOfGateways`. `TestKnownBugIdleHTTPClientMissesTheReplacementOfAllGateways`,
`TestKnownBugPausedHTTPClientMissesTheReplacementOfAllGateways`, `TestKnownBugIdleGoHTTPClientMissesTheReplacementOfAllGateways` and `http-gateways.test.ts` have the rest.

**Cost.** One connection and request per idle client and 10 s, and a new connection for the first call after that. Python 3.12 warns at a `fork` after the first call, as with any thread.
