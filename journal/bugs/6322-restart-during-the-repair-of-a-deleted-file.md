# 6322: N-refill-3: a restart during the repair of a deleted log file left a hole

**Found by:** A model-run test of the refill. The fix of 6303 had caused it.

**Symptom.** `status` was healthy and nothing was fetched, while `verify` reported unreadable ops.

**Cause.** The repair published the file after each batch, and a start reads only the first block of an older file.

**Fix.** The batches go to `log-NNNNNN.incomplete`, which is renamed once it is complete. A start deletes it and refills the lost file. A failed read keeps the
progress. The status and the removal guard subtracted only the first op of a deleted file, so a checkpoint within it made its later ops count as a copy; they
now subtract all.

**Tests:** `TestRestartDuringTheRepairOfADeletedFileLosesNoOp`, `TestNoOpOfADeletedLogFileCountsAsACopy`.

**Cost.** The replica serves no op of that file until it has all.
