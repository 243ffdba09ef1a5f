# 6031: The sink of a trial restore fenced the real sink (K55)

Known from journal entry 3180.

**Effect.** The real sink exited with status 3, although the trial's sink stored nothing.

**Cause.** A sink claimed the schema before it compared the histories.

**Fix.** It claims the schema only if it can continue the stored offset, or has `--accept-history`.

**Tests.** `TestSinkOfATrialRestoreFencesNoOther`.

**Cost.** None.
