# 7005: The Python and Java clients missed a replacement of all gateways (partly open)

Found by a model-run test of the clients.

**Effect.** After all voters were replaced within a minute, 32 of 32 clients failed every call for good. A client with only a subscription
never learned an added gateway, and failed once the old ones were gone.

**Cause.** They read the list once a minute, and only at the start of a call or of a stream.

**Fix.** Each response has a digest of the node's list. After another digest, the next call reads the list from that node. A stream has no further headers, so its progress lines have the digest.

| Option that lost | Why |
| --- | --- |
| A read every 2 s for calls too | It doubles the requests of a client that calls less often. |
| A read every 2 s for subscriptions | It was the first version. A model-run test found that it kept a second connection, so consumers within `--max-connections` failed. |
| Learners as further addresses | It covers no standalone gateway, and each failover would try a learner that may not run yet. |
| `member remove` waits a minute | The same, and it delays an urgent removal. |

**Open.** An idle client has no thread and no connection, so it hears nothing. A thread was not built, because the Python client must survive `fork`. 8505 adds one.

**Tests.** `TestCallingClientLearnsAChangedListOfGateways`, `TestSubscriptionLearnsAChangedListOfGateways`, `waitForGatewayCount` for the header, and
`TestKnownBugIdleHTTPClientMissesTheReplacementOfAllGateways`.

**Cost.** 28 bytes per response.
