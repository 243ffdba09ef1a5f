# 970: Five replicas once never listened (cause unknown)

In one model-run `TestFiveReplicasWithTLS`, with the race detector and at a load average above 400, all five admin ports refused
connections for the two minutes of `bootstrap`. The logs were deleted with the test's directory.

Sixty further starts of that cluster did not reproduce it. Nothing is fixed. A failed bootstrap now reports the log of replica 0.
