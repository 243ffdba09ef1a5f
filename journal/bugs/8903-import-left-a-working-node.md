# 8903: A rejected manifest sent the next import to a stopped gateway (TR8)

Found by a model-run test of 8504, whose regression it is.

**Effect.** The corrected import had an unknown outcome, although the configured node had never failed.

**Cause.** Go and TypeScript left the node after any error of an import.

**Fix.** They stay after an error that every node would return. An import still makes one attempt.

**Tests.** `TestImportStaysAtANodeThatRejectsTheManifest`, `http-gateways.test.ts`.

**Cost.** None.
