# 644: `--seat` dropped everything after a line break

Found by a model-run test of the HTTP API, the commands and the access rules. `confirm --seat "$(seq 1 4)"` sold one
seat and exited with 0.

**Cause.** Only the first CSV record of the value was read.

**Fix.** All records are read, also for `--sections` and `--price-level`.

**Cost.** None.

**Test.** `TestSeatFlagTakesEveryLine`. A rerun on real processes sold and blocked all four seats.
