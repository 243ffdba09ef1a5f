# 573: A kill during a catch-up discarded the log

Found by a model-run test of consensus and storage. After such a kill of each replica in turn, the first event was gone from all.

**Cause.** A checkpoint did not wait for the sync of the log, and a start that finds it ahead of the log restarts the log there.

**Fix.** A checkpoint writes its chunks, and commits once the log is durable up to its op. It commits earlier only if the log
waits for the space that it frees. On a full disk it is otherwise skipped.

**Cost.** One more job per checkpoint. A slow log delays the checkpoint.

**Test.** `TestKillDuringCatchUpKeepsTheLog` fails without the fix. On real processes, every replica kept its log.
