# 1042: Logs that were damaged at different ops were not merged (partly open)

**Found by** a model-run review of entries 002 and 273. Every op was intact on two disks, and no replica served.

**Cause.** A start voids the log after its first corrupt record, so no replica kept the end of the log.

**Fix.** The start first copies the later intact prepares to memory. While the replica recovers and no peer has a later
log, it appends each that follows its head by checksum. They take the path of a delayed prepare message, so the protocol
and the rules of recovery are unchanged.

**Cost.** Up to 256 MiB of memory and a second read of those segments, only after damage.

**Test.** `TestLogsThatAreDamagedAtDifferentOpsAreMerged` showed the wait in the simulator before.
`TestClusterMergesLogsThatAreDamagedAtDifferentOps` fails on real processes without the fix.

## Why it stays open

The copy is not durable, and is bounded. If every replica restarts again before the merge, or more than 256 MiB follow
the damage, the cluster still waits: `TestKnownBugRestartBeforeTheMergeOfDamagedLogsLosesTheirEnds`. A fix is left to
try: keep the voided segments until the replica is verified, and read them on demand.
