# 827: TypeScript could not connect to a distant dual-stack name

A model-run test used a round trip of 320 ms and an unreachable second address.

**Cause.** Node's `autoSelectFamily` aborts an attempt after 250 ms.

**Fix.** `Dial` keeps the earlier attempts running. The HTTP client keeps the agent of Node and allows 1 s per address; that part has no test.

**Cost.** A new HTTP connection waits 1 s if its first address drops packets.

**Tests.** `dial.test.ts` fails without the fix. In a rerun both clients connected.
