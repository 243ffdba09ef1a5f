# 10202: The executor's allocation test depended on the clock

**Effect.** With the worker pool, `TestExecutionAllocatesOnlyResultPacks` counted 5 to 7 allocations per prepare instead of at most 4, in most runs under the race detector.

**Wrong guess.** The evaluators' `sync.Pool`, which drops elements under the race detector. A list of its own changed nothing, because that fixture's rules never run the evaluator.

**Cause.** A stage starts to use workers after 20 ms of saturation. Their buffers then grow once, in about 30 steps, inside the ten measured prepares. A profile showed no allocation per request.

**Change.** That test has no pool now, as before the pool existed, and keeps its limit. `TestParallelExecutionAllocatesNothingPerRequest` bounds the median prepare with four workers.

**Check.** A model-run review found both tests as strict as before, but my first version of the second reached no worker: `testing.AllocsPerRun` sets `GOMAXPROCS` to 1.
It now forces the parallel stages and counts all allocations. That did show the `sync.Pool` under the race detector, so each machine keeps its idle evaluators.
