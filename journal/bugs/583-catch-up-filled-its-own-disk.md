# 583: A catch-up filled its own disk

Found by a model-run test of consensus and storage. A replica with 300 MiB that had missed 450 MiB never rejoined.

**Cause.** Repair appended faster than the checkpoint for space was written, and took the space of that checkpoint.

**Fix.** The writes of already committed ops pause while the log needs a checkpoint for space. Pausing only at the disk limit
passed the simulation but left too little room on real processes, so they pause at three quarters of it.

**Cost.** A catch-up on a small disk waits for each checkpoint. A kill just after such a checkpoint can discard that replica's
log.

**Test.** `TestCatchUpDoesNotFillASmallDisk` fails without the fix. On real processes the replica rejoins, with 145 MiB of log.
