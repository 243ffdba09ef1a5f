# 9001: Two runs of `recover` overwrote each other's record

**Found by** a model's reading of the command, and reproduced on real processes.

**Symptom.** One run was paused after its start. Two others forked, and recorded the first fork as known. The paused one then exited with 0, and the record had lost that ID.
A replica that returns with a fork which the next `recover` does not know stops the cluster.

**Cause.** Each run reads `recovered-CLUSTER_ID` once, and replaces the whole file.

**Fix.** A run holds an exclusive `flock` on `.recovered-CLUSTER_ID.lock` from before that read until its end, and another one refuses. The lock is not on the record, which is renamed,
nor on the directory, which a replica may have locked. A run that can create no file there takes no lock, and reports as before that it saves no record.

**Test.** `TestRecoverRefusesWhileAnotherRunHasItsRecord`.

**Cost.** An empty file. A paused run must be stopped before the next one, and a file system without locks is refused.
