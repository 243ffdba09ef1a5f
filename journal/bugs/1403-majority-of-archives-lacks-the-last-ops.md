# 1403: The archives of a majority lacked the last sales

**Found by** a model-run test of the backup tools. After SIGTERM to all replicas under load, a restore from the directories of the
two backups exited with 0 without 1 to 8 confirmed sales, in 9 of 24 stops.

**Cause.** A backup can stop after it has acknowledged an op, and before it learns of the commit. It archives only committed ops,
and its end marker did not show that its log was longer.

**Fix.** At a stop the marker also records the head of the log. An acknowledged op is in the logs of a majority, so the markers of
any majority include one of those. While such a head exceeds the last archived op, a restore needs the markers of all replicas.

**Cost.** If those ops never committed and one replica's directory is lost, the restore needs the `--to-op` that its error names.
The marker has 8 more bytes.

**Test.** `TestStopWithUncommittedOpsNeedsTheMarkersOfAllReplicas` fails without the fix.
