# 794: Bursts postponed the comparison of state hashes

**Found.** A model-run test of the library: with a burst every 190 s, the status was healthy 381 s after all replicas
had diverged.

**Cause.** Each busy poll moved the next comparison 5 minutes ahead.

**Fix.** The 5 minutes count from the first event that no comparison covers. Under constant load that costs one more
checkpoint per 5 minutes, except for ticketing.

**Test.** `TestBurstsDoNotPostponeTheComparison`.
The rerun, which reads the status only after its last burst, finds the divergence reported.
