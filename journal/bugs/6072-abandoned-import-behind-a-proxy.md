# 6072: Behind a proxy, an abandoned import overwrote the next write (N-imports-1)

Found by a model-run test of the import's fixes.

**Effect.** Behind HAProxy in TCP mode, an import went on for a second after its caller's timeout, and replaced an acknowledged capacity.

**Cause.** The proxy's kernel acknowledged the probe of 6430, which counted as evidence of a waiting caller.

**Fix.** Every FIN stops the import, as in 0.5, and the probe is removed. A probe before each batch was rejected: a proxy acknowledges until its own
caller has answered with a reset, so at least one batch would follow the close. Of H6, only the wrong error stays fixed.

**Tests.** `TestImportSubmitsNothingAfterAHalfClose`.

**Cost.** A half-close aborts an import with 503 (`TestKnownBugHalfCloseAbortsAnImport`).
