# 800: An element above 1 MiB stopped each checkpoint

**Found.** A model-run test of the library: replicas exited after the first write to such an array.

**Cause.** A chunk holds at least one element, and at most 1 MiB.

**Fix.** `NewArray` and `NewMap` refuse the type at the start, and the limit is documented. Splitting an element over
chunks was not built.

**Test.** `TestNewArrayRefusesAnElementAboveTheChunkLimit`. The rerun passes.
