# A replica that died of a panic executed later ops (library 00)

- **Found by:** a model-run test of the library.
- **Symptom:** one ticket number was acknowledged to two clients. Ops after the panicking one ran on a half-changed state.
- **Cause:** `Loop.Run` deferred `Close`, which runs the queued functions, also while a panic unwinds.
- **Fix:** `Close` runs only after a normal return. The same pattern is removed from `replicaHost.run`, `gatewayLoop.run` and the two
  channels that told a waiting caller that a function or the replica had ended normally.
- **Cost:** none.
- **Test:** `TestNothingRunsAfterAPanic`. The first case, which showed the bug in 5 of 5 runs, found no wrong result in 8 attempts.
