# 760: `tail` started late beside a paused replica

Found by a model-run review (entry 146). After two disks were replaced and the third replica was paused, `tail` omitted
the early events and exited with 0. The start was the oldest op of the replicas that answered.

A status now has `may_lack_older_ops` unless the replica has the start of the history, a log that the retention has cut,
or the archives of all replicas. If every answer has it and a replica is missing, the subscription waits and then fails.
Failing beside any silent replica was rejected: it would stop `tail` on every recycled log while one replica is down.

Cost: with pruned archives that are not shared, `oldest` needs all replicas or `--allow-stale`. Changes beyond the
retention that only a silent replica still has are not waited for. A replica of 2c04144 omits the field and is believed
as before.

`TestOldestNeedsASilentReplicaOnlyIfTheOthersMayLackOps` failed before the fix. The original case passes.
