# 796: `FinishRestore` had no time

**Found.** A model-run test of the library: a restored application paused until 1970.

**Cause.** If a backup ended at its checkpoint, no `BeginPrepare` preceded `FinishRestore`.

**Fix.** The op that a restore adds gets its `BeginPrepare`. Ticketing stores its time and is unchanged. Another
application can restore to another state hash than under 2c04144, so one build must restore all replicas.

**Test.** `TestFinishRestoreFollowsAPrepare`. The rerun passes.
