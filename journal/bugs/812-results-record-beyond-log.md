# 812: A results record beyond the log suppressed checkpoints

**Found.** A model-run test of the library fixes. An event log replica with an old log and a recent `results-digest` was
trusted after the loss of a majority. It stayed at checkpoint op 7 while its peers reached 24, so its state hash was not
compared.

**Cause.** 792 skips the checkpoints before the recorded op, also if that op is lost.

**Fix.** It skips only those before the last op that the log had at the start. The cost: a wrong build can checkpoint
between that op and a recorded op that it has to fetch from a peer.

**Test.** `TestResultsRecordBeyondTheLogDelaysNoCheckpoint`. In the rerun all replicas had the same checkpoint.
