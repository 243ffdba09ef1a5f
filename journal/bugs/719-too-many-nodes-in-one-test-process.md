# 719: Embedded nodes starved the other goroutines of their process

- **Found by:** `.ci/run`, once with the race detector and once on an overloaded machine.
- **Symptom:** up to 22 tests of `packlognode` failed together in their setup: admin listeners gave no answer for two minutes. A stack dump
  of such a run had 632 runnable goroutines, and 282 in system calls.
- **Cause:** in the product. An idle loop waited for at most 7 ms in a system call, and then called `runtime.goyield`. The runtime's monitor
  looks as rarely as every 10 ms, so it saw neither a long system call nor a long time slice, and the loop kept its processor. The global run
  queue then got every 61st turn. This hits any process that embeds at least `GOMAXPROCS` loops. With four idle loops on one processor, a
  runnable goroutine waited about 400 ms for each turn.
- **Fix:** without `ClaimProcessors`, a loop parks in the runtime's network poller for waits from 1 ms, and never yields locally.
- **Cost:** a timer of an embedded node can be 1 ms late, and its `cpu_wait` omits more intervals, since its loops change threads more often.
  Their latency was not measured. Nodes under `packlog` or `packlognode.Main` wait as before.
- **Test:** `TestIdleLoopsDoNotStarveOtherGoroutines` failed in 4 of 4 runs without the fix.

**Verdict on bf1e8c6,** by a model that did not write it: no fix. It limited the package to four tests at a time, which changed the workload
that had shown a fault of the product. The limit is removed.

**Reruns** with the race detector and 32 parallel tests, on 22 cores. Before the fix, 5 tests had passed at a timeout of 70 s. After it, at load
averages of 90 to 160, the package ended in 43 to 82 s, and two of four runs passed. In one, a client connected before the gateway listened, so
the fixture now waits for that. In the other, `backup` missed a replica's answer for 2 s, while the process got less than four cores.
The final code passed 3 of 3 such runs, of about 115 s each at a load average of 150, and 6 of 6 without the race detector.
