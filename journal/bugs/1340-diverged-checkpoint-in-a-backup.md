# 1340: A diverged checkpoint was backed up and archived (partly open)

**Found.** A lead of 1263, run on separate processes with a counter under the name `ticketing`, which has no digest. One backup had a
wrong array, and wrote its checkpoint before its slower peers. `backup` chose it, and the restored counter was 1013 instead of 13.
With the third replica down, both of two differing replicas archived their checkpoints. A model-run test of the operator's tools found
the same with a flipped bit in ticketing: a restore, a prune and the feed of correct replicas then used that checkpoint.

**Cause.** Neither path asked whether a majority had the checkpoint's state hash. The digest of 1261 covers only results.

**Fix.** `backup` first asks each replica for a checkpoint with the hash of a majority. A periodic checkpoint is archived only with
that hash. A checkpoint that the archive needs as a base is withheld while a peer is known to differ. A backup of such a
state says so in its header, and `prune-archive`, which would archive its checkpoint, refuses it.

**Cost.** `backup` waits 2 s for each replica without such a checkpoint. A bare majority with an unconfirmed copy (814) archives no
periodic checkpoint, so replays from the archive get longer.

**Tests.** `TestDownloadPrefersACheckpointWithTheHashOfAMajority`, `TestReplicaOffersACheckpointWithTheHashOfAMajority`,
`TestPeriodicCheckpointIsArchivedOnlyWithTheHashOfAMajority`, `TestContestedBaseIsArchivedOnlyWithTheHashOfAMajority`,
`TestCheckpointIsContestedUntilAMajorityHasItsHash`. In the rerun the counter is 13, and no differing checkpoint is archived.

## Why it stays open

Some clusters have no checkpoint with the hash of a majority: replicas that all differ, a lone survivor, and a replica with its copy
while the third is down. Their only state cannot be told from a diverged one, and refusing to save it would lose it.

- `backup` then takes that state, with a warning (`TestKnownBugBackupTakesAnUnconfirmedCheckpointAsTheLastChoice`). `--allow-stale`
  takes the longest log.
- A base is archived unless a peer has already reported another hash (`TestKnownBugFirstBaseIsArchivedBeforeAnyComparison`). An attempt
  that always waited passed 400 simulator seeds and the archive tests. It was not kept, because in the third case a new archive would
  have no base, and so no readable op, for as long as the third replica is down. On separate processes, such a pair got an archive, acknowledged
  100 events and stopped with exit code 0. With the attempt the archive had no checkpoint, and `tail --archive` read none of the events.
  Without it, or with three replicas, it read all 100. So the attempt has failed: a loss of the data directories would lose those events.
