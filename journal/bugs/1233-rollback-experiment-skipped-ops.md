# 1233: `Simulate` missed a cache that `ReloadState` does not reset

**Found.** `TestDeterminismErrorsAreNamed` failed after the fixes of 1230 to 1232: its simulation reported no error.

**Cause.** The quick pass rolled back only each 16th op, so the result depended on the events of those ops.

**Fix.** Each rollback spans the next 16 ops. That experiment now executes the log twice.

**Test.** `TestDeterminismErrorsAreNamed` is unchanged and passes.
