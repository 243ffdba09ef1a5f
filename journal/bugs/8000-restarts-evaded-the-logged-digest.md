# 8000: Restarts evaded the comparison with the logged digest

**Found by** a model-run test of [7204](7204-replay-ignored-the-logged-digest.md), with a power loss on three machines and a build with a changed rule.

**Effect.** The replicas exited, and served after a supervisor had restarted them four or five times. An acknowledged counter of 2000 was 4000.

**Cause.** A start took the last digest in the log, among the last 256 ops. But a primary logs ops during its replay, with the digest of its checkpoint or with none.
Those hid the digest of the acknowledged results.

**Fix.** A start takes the digest that covers the highest op. It reads backwards until no prepare can cover a higher one than it has found, or than the checkpoint and
`results-digest` cover. The digest of the checkpoint is true, so the primary still logs it.

**Test.** `TestLoggedDigestIsThatOfTheHighestCoveredOp`.

**Cost.** A start reads the ops after the covered one, usually a few. If the log has no digests and `results-digest` is empty, it reads all ops after the checkpoint once more.

**The test of 7204** failed in 16 of 30 parallel runs before this fix. Under load the primary adds a checkpoint after the first event, which leaves no digest to compare, and the copy of a
running replica's directory met renamed files. It now removes the checkpoints from the copies, and repeats such a copy.
