# N-clients-1: one refusal stopped a background client for good

**Found by** a model-run test of the clients and the library.

**Symptom.** A Go or TypeScript client that started while one gateway lacked its credential and the other restarted never connected.

**Cause.** Before the first welcome, one refusal in a round ended the session.

**Fix.** A client from `New` or `create` stops only after a round of nothing but refusals. `Connect` still fails early, because its caller sees that.

**Test.** `TestBackgroundClientStopsOnlyWhenEveryGatewayRefusesIt`, and `session.test.ts`.

**Cost.** With a wrong credential and a dead address, such a client's calls time out instead of failing with "access denied".
