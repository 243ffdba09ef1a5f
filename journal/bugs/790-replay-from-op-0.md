# 790: A replay from op 0 lacked the derived fields

**Found.** A model-run test of the library: the feed showed "sold out" for five acknowledged sales.

**Cause.** The replays of the feed and of `LoadStateBefore` called `ReloadState` only after loading a checkpoint.

**Fix.** `replay.NewCustomState` calls it for every new state. The cost is one more call at a start.

**Test.** `TestStateOfOp0HasItsDerivedFields`. In the rerun the feed equals the acknowledged results.
