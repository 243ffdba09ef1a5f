# 6083: The lookups of writes use the rate that a read has borrowed (N-last-1, open)

Found by a model-run test of 6082.

**Effect.** Large reads and writes by label together logged 90 events per second at `--max-rate 50`.

**Cause.** Since 6075 those lookups ignore the borrowed debt, which elapses meanwhile.

**Fix.** None was attempted. Each admitted lookup could extend that debt. 6075 stays, because a lost sale is worse than a limit that is exceeded twofold.

**Tests.** `TestKnownBugLookupsOfWritesUseTheRateThatAReadHasBorrowed`.
