# 8207: A lagging peer crashed a replica without metadata

**Found by** a model-run search with the simulator: seed 7311221 of `ticketing-forks`.

**Symptom.** A replica that had lost its metadata panicked in `mayHaveLostOpsOfFork`.

**Cause.** It looked up the head of a peer of the fork in its own log, although that op preceded its checkpoint and so was not in memory.

**Fix.** Such a position proves nothing, and is skipped.

**Test.** `TestDiskWithoutMetadataHearsAPeerThatEndsBeforeItsCheckpoint`. **Cost.** None.
