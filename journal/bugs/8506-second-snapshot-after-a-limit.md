# 8506: A TypeScript subscription appended a second snapshot to a partial one (CN2)

Found by a model-run test of the clients.

**Effect.** After `--max-streams` was lowered, a consumer got 106,432 lines for 98,304 seats and no error. A seat that was released between the two snapshots stayed held.

**Cause.** The retry after a limit preceded the check for an interrupted snapshot.

**Fix.** That check comes first, for every failure.

**Test.** `http-refusals.test.ts`.

**Cost.** None.
