# 6007: The TypeScript client never shed `holdInShow` (H2)

Found by a model-run test of the HTTP API and the clients.

**Effect.** In an overload a confirmation waited behind thousands of queued holds until its own hold had expired.

**Cause.** The client's list of holds lacked the operation that 0.5 added. **Fix.** It has it, and a test classifies every operation code.

**Test.** `overload.test.ts`. **Cost.** None.
