# 1042: Logs that were damaged at different ops were not merged (partly open)

**Found by** a model-run review of entries 002 and 273. Every op was intact on two disks, and no replica served.

**Cause.** A start voids the log after its first corrupt record, so no replica kept the end of the log.

**Fix.** The start first copies the later intact prepares to memory. While the replica recovers and no peer has a later
log, it appends each that follows its head by checksum. They take the path of a delayed prepare message, so the protocol
and the rules of recovery are unchanged.

**Cost.** Up to 256 MiB of memory and a second read of those segments, only after damage.

**Test.** `TestLogsThatAreDamagedAtDifferentOpsAreMerged` showed the wait in the simulator before.
`TestClusterMergesLogsThatAreDamagedAtDifferentOps` fails on real processes without the fix.

## Fixed: a restart before the merge

The copy was only in memory. The start now writes it to `salvaged-prepares` before it voids the log, and later starts add that file's prepares while
the metadata has a lost position. That costs up to 256 MiB of disk space until the verification; a full disk keeps no file.

`TestRestartBeforeTheMergeOfDamagedLogsKeepsTheirEnds` was the expected failure. `TestClusterMergesDamagedLogsAfterASecondStart` fails on real
processes without the file.

## Why it stays open

If more than 256 MiB follow the damage, the cluster still waits: `TestKnownBugSalvageOmitsTheEndOfALongLog`. Reading the voided segments on demand
would remove that bound. It was not built: they would have to outlive the marker that voids them, outside the retention.
