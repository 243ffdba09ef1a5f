# 8850: A repeated promotion left the old region serving (FORKS6)

**Found by** a model-run test of the fixes of `recover`.

**Symptoms.**
1. The operator reached one replica of the cut-off region. The repetition refused because the others were silent, and did not tell that one.
2. The old region had a fork that the record lacked. The repetition exited with 0 and did not mention it.

**Cause.** Only a successful run called `StopReplacedReplicas`, which skipped an unknown fork silently.

**Fix.** That refusal tells the replicas too. An unknown fork is still not told, since it may be the later one, but the command names it and exits with 1.

**Tests.** `TestRefusedRepetitionStopsTheReplacedReplicaThatItReaches`, `TestRepetitionNamesAnUnknownForkAndDoesNotStopIt`.
