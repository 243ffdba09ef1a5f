# 9404: With one connection, a TypeScript subscription learned no gateway (CL10)

Found by a model-run test of the clients. It was the cost of 8902.

**Effect.** With `--max-connections 1` it failed with `unreachable` once its configured gateway stopped, beside a healthy one.

**Cause.** It read the list only while the stream had the connection.

**Fix.** A client without a list reads it before the stream, as Python and Java do.

**Test.** `http-gateways.test.ts`. The mock in `subscription.test.ts` now answers that route.

**Cost.** One request before the first stream, and up to 1 s at a silent node.

**Open.** In all three languages, such a subscription learns no later change (`TestKnownBugSubscriptionWithOneConnectionMissesAChangedList`). It would have to end a working stream, which was not attempted.
