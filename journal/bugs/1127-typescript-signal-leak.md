# 1127: The TypeScript HTTP client leaked memory into a long-lived signal

Found by a model-run test of the clients. The heap grew by 8 MB in 120,000 calls.

**Cause.** `AbortSignal.any` of Node 20 leaves an entry in its source for each call.

**Fix.** Reads, imports and subscriptions add a listener, and remove it when they end.

**Test.** `http-signal.test.ts` failed before the fix. In the original case the heap grows by 0.1 MB.
