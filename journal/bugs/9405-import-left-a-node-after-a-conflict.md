# 9405: An import left a working node after `manifest_conflict` (CL5)

Found by a model-run test of the clients. 8903 was incomplete.

**Effect.** In Go the corrected import went to a stopped gateway, and had an unknown outcome.

**Cause.** Go took only status 400 as final, and TypeScript missed 413.

**Fix.** In both, 400, 409, 413 and 422 are final.

**Tests.** `TestImportStaysAtANodeThatRejectsTheManifest`, `http-gateways.test.ts`.

**Cost.** None.
