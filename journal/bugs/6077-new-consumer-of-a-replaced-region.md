# 6077: A new consumer reads a replaced region (N-final-2, open)

Found by a model-run test of 6071.

**Effect.** The replaced region had returned, and the present voters were paused for the first 1.5 s of `tail`. It printed 0 of 10 sales with exit
code 0. If that region already knew of the fork, `tail` failed after 30 s instead.

**Cause.** The first poll that succeeds, with a timeout of 1 s, selects the history, and the replaced region still has a majority of its own.

**Fix.** None was attempted. The first poll could wait for the listed replicas that are silent, up to the caller's timeout.

**Tests.** `TestKnownBugNewProcessReadsTheFeedOfAReplacedRegion`.

**Note.** After 6071, its script reported a loss in 1 of 43 runs, whose output was not kept. This bug would give that report without a loss, but that
cause is not proven.
