# 663: An interrupted `set-class` exited with 3

Found by a model-run test of requests, commands and reads. It reported "not applied" after earlier requests had changed
seats.

**Cause.** The exit code described only the last request.

**Fix.** After the first applied request, a failure without a result is an unknown outcome. `move-allocation` shares the
code.

**Cost.** None.

**Test.** `TestInterruptedSetClassHasAnUnknownOutcome`. In a rerun on real processes all 43 partial changes exited with
4.
