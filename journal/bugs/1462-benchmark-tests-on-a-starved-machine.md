# 1462: Two benchmark tests failed on a starved machine

**Found by** a CI run on a busy machine, as in [1080](1080-unstable-tests-on-two-busy-cores.md). No assertion, workload or timeout has changed.

- **`TestDelaysReachTheClients`:** every request counted under `cpu_wait`, as documented. 5aaf253 fails in the same way on 2 cores beside 24 busy
  loops. The test now runs at the highest scheduling priority, and passed 2 of 2 runs beside those loops. With autogroups that priority has no
  effect against another session's load, beside which it failed once more. Its `sync` had a mean of 12 ms, so the fault may have begun late.
- **`TestBenchmarkDeletesOnlyItsOwnShows`:** the command was killed after a minute while it read 10,000,000 seats. The test takes the same time and
  CPU time with 5aaf253. Its inventory is sized for all cores, so it no longer runs beside the other clusters of its package.
