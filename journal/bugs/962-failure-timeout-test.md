# 962: The test of a long failure timeout accepted transfers

A model-written audit found that `TestFailureTimeoutAboveTwoSecondsIsHonored` accepted every view change that the product logged as the
transfer of a slow primary ([492](../checks/492-checks-of-3a4d990.md)).

It requires an unchanged view again. Proxies delay all links between replicas by 100 ms, so scheduling delays do not make the
primary twice as slow as a backup. It passed 12 of 12 runs on a busy machine, and fails if the link timeout ignores `failure_timeout`.

That delay could hide a needless transfer, so `TestPauseWithinTheFailureTimeoutCausesNoViewChange` runs the same pauses in the simulator
without it. It fails if one pause counts in the latency estimate.
