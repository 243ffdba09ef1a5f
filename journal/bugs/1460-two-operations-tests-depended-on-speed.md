# 1460: Two operations tests depended on the machine's speed

**Found by** a CI run on a busy machine. Neither failure was a fault of the product.

## `TestPrunedArchiveStillRestoresItsBackup`

**Cause.** An archive file is complete after 1 MiB, for which the test's load needs about 3,500 requests. The test allowed 30 s for them, and the
failed run had reached op 796. Checkpoints and complete files appear at the same log sizes as before [1340](1340-diverged-checkpoint-in-a-backup.md).
The comparison of ticketing results made the failure likelier: in one run of both builds side by side, that load had half the rate.

**Fix.** The test first logs twice 1 MiB in pipelined requests. Its load, timeout and assertions are unchanged.

## `TestClusterMergesDamagedLogsAfterASecondStart`

**Cause.** The primary adds a checkpoint after 500 ms of execution time, which a starved process reaches within 100 ops. A start then does not read
the corrupted op. A requested checkpoint before the kill gave the same failure, and let `TestClusterMergesLogsThatAreDamagedAtDifferentOps` run without
a merge. The failed run's directory was not kept.

**Fix.** Both tests delete the checkpoints after the kill, and require each replica to report its corrupted op. They pass with the requested checkpoint.
