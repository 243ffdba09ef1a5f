# 6083: The lookups of writes used the rate that a read had borrowed (N-last-1)

Found by a model-run test of 6082.

**Effect.** Large reads and writes by label together logged 90 events per second at `--max-rate 50`.

**Cause.** Since 6075 those lookups ignore the borrowed debt, which elapsed meanwhile. So did confirmations.

**Fix.** Whatever is admitted during that debt postpones its end.

**Tests.** `TestLookupsOfWritesRepayNoRateThatAReadHasBorrowed`: 2,400 events without the fix, and at most 1,262 with it.
It replaces an expected-to-fail test that had one read and 30 s. That bounded the sum below one borrowed read plus the rate,
which only the refusal of the lookups (6075) could meet. The new test repeats the read for 600 s, and allows one outstanding read.

**Cost.** While a credential's writes by label take its whole rate, its reads and holds get 429.
