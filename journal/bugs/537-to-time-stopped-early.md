# 537: `restore --to-time` stopped far before that time

**Found by** a model-run test of recovery. It stopped at a step of the clock that was later corrected, and a time before
op 1 gave an empty cluster.

**Cause.** It stopped at the first later time.

**Fix.** It searches the rest of the log for an earlier time, and then fails with both ops. It refuses a time before op
1.

**Cost.** `--to-time` reads the archive to its end.

**Test.** `TestStopTimeMustSelectOneOp` failed in a build with the backup and archive fixes disabled. The case passes on
real processes.
