# 884: `verify` called the directory of an interrupted restore intact

**Found by** a model-run check of the backup fixes. After SIGKILL of `restore` it exited with 0, for some directories
with the state hash of the complete restore.

**Cause.** It ignored that the metadata, which a restore writes last, still marked an empty disk.

**Fix.** It reports that.

**Cost.** It also exits with 2 for a replica that was never bootstrapped or has not finished its first recovery.

**Test.** `TestVerifyReportsTheDirectoryOfAnInterruptedRestore` failed before the fix. The case passes on real
processes.
