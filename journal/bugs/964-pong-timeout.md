# 964: The simulator omitted the default `PongTimeout`

A model-written audit found that the random seeds always used 600 ms. They now draw that or the default of 1,500 ms. This changes the
run of every seed. The simulator's tests passed without a change.
