# 7015: The upgraded TypeScript client repeated a release

Found by a model-run test of 7408, which caused it.

**Effect.** A program passed a hold's arguments, with its `attempt`, to `releaseReservation`. The client of 0.5 dropped that field, and the new one sent it. So a
redelivery through the new client counted as another release, and freed a later hold.

**Fix.** The release has its own argument, `releaseAttempt`, so no existing call changes its bytes.

**Test.** `cluster.test.ts` passes a hold's `attempt` to a release.
