# 9592: TypeScript learned no gateway from a rejected read (TF5)

Found by a model-run test of the clients.

**Effect.** An `HttpClient` whose reads had all got 404 failed once its configured gateway stopped.

**Cause.** It compared the digest of the gateways only after a success.

**Fix.** It also does so after status 400, 404, 409 or 410.

**Test.** "learns the gateways from a rejected read" in `http-gateways.test.ts`.

**Cost.** Like a result, such a rejection waits for the read of a changed list.
