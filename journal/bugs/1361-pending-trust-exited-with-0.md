# 1361: A pending trust exited with 0

**Found by** a model-run review of [entry 968](968-six-faults.md). `recover --trust-disk` printed that the trust had no effect yet, and exited with 0.
A script took the replica for verified while the cluster stayed unavailable.

**Cause.** The pending result changed only the text.

**Fix.** The command exits with 3, and does not wait for a new history that has not begun.

**Tests.** `TestPendingTrustIsReportedAndTakesEffectWhenRepeated` and `TestTrustInAnEmptyDiskNeedsASurvivorAndReportsTheNewHistory` expected 0 for
such a call on real processes, and now expect 3.
