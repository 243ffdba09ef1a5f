# 1381: Other processes starved the primary of `unreachable_primary`

- **Found by:** model-run tests on two busy cores ([1080](1080-unstable-tests-on-two-busy-cores.md)).
- **Cause:** in the test. It requires that the primary stays, but left it to compete with the machine's other load. In the failure whose logs
  were read, the primary got no CPU for 449 ms, and the timeout is at most 280 ms. The view change was right.
- **Fix:** the scenario runs its nodes and proxies at the nice value -20. Its limits, timing, workload, seed and assertions are unchanged.
- **Test:** beside 30 busy loops on 2 cores, 4 of 10 runs failed before, and 0 of 25 after.
- **Limits:** that priority needs root, which CI has. It does not help against a CPU quota or a stall of the whole machine.
  `TestEachSuccessivePrimaryServesWithoutALinkToAnyGateway` checks the same fault in simulated time.
