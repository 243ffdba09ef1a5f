# 6067: `tail --forget` refused the name that `status` prints

Found by a model-run test of the consumers' fixes.

**Effect.** The record `pg@analytics` of a second credential kept lagging, and could be removed only together with its owner's.

**Cause.** The client checked it as the name of a consumer, which has no `@`.

**Fix.** It checks only the part before the `@`.

**Tests.** `TestForgetTakesTheNameOfASecondCredentialsRecord`.

**Cost.** None.
