# 9613: A cached comparison hides a contradiction from a diverged replica (open)

**Found by** a model, while it wrote the test of [9610](9610-diverged-replica-uploads-a-lost-checkpoint.md). It is shown only in a unit test. It may explain one run on real processes
in which objects with the op ranges of the lost log appeared again.

**Symptom.** The majority has replaced the lost objects with fewer ops. The running diverged replica finds no contradiction, and uploads the lost ops after those.

**Cause.** `SelectFiles` keys a cached comparison by the first file of a run. It reuses one without a conflict whenever its `CommonOp` covers the run, although the later files have changed.

**Not fixed.** The cache could be dropped when the run no longer has the last compared file. Each compaction would then cause reads in every archive, so this was not attempted.

**Test.** `TestKnownBugCachedComparisonHidesAContradiction`.
