# V6: a founder that received nothing made each repetition a no-op

**Found by** the simulator (journal 5250), and then a model-run test of consensus on real processes.

**Symptom.** `recover --trust-disk` exited with 3 and "The quorum is forced" each time, although two connected replicas with intact disks ran.

**Cause.** Every founder in generation 0 counted as fetching the log, also one that had never entered the history. The replica reported
"no quorum is needed" to the command as success.

**Fix.** A founder counts as fetching only if it has the history and hears the caller. The route says whether it has forced a quorum, and
the command prints that.

**Tests.** `TestFounderThatReceivesNothingDoesNotPreventAnotherFork`; the seed 540022584 of `ticketing-regions`.

**Cost.** None.
