# 9406: The type of `HttpClient.create` lacked `disableDiscovery` (CL11)

Found by a model-run test of the clients.

**Effect.** A program that set the option did not compile.

**Cause.** 8504 did not add it to the `Pick` of the parameter.

**Fix.** It is there.

**Test.** `http-restore.test.ts` passes it in a literal.
