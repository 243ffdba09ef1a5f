# 823: One request through a new gateway stopped a client of a sales channel

A model-run check of request histories got `malformed` for every later call of the client.

**Cause.** A gateway that had not learned the rules version sent a permanent error, and one such error ended a session.

**Fix.** The gateway sends `unavailable`. Both clients treat `malformed` as they treat the other refusals: it ends a session only if most attempts of two rounds are refused. A client that reaches only such gateways of 2c04144 still stops.

**Cost.** A frame that is really malformed is sent a few more times.

**Tests.** `TestChannelRequestBeforeALoggedTimeGetsATransientError` and `TestMalformedErrorOfOneGatewayMovesTheSession` fail without the fix. `TestGatewayErrors` expected the stop. In a rerun all holds succeeded.
