# 549: A repeated key returned a wrong offset after a restore (partly open)

**Found by** a model-run test of the backup tools. The offset had the old op and the new history.

**Cause.** The stored result has only the op.

**Fix.** A restore records the earlier history and its last op in the state. Each node reads that list once, at its
first keyed append. The first version recorded nothing for a log that ended before rules version 3. The restore's own op
now raises an event log to that version, so 2c04144 refuses the directory, and replicas that were restored by different
releases have different heads.

**Cost.** One state read per node. Until that has succeeded, a keyed append reports an unknown outcome. An event log of
2c04144 restores to another state hash than that release prints.

**Test.** `TestKeyedAppendKeepsItsOffsetAcrossRestores` failed in a build with the backup and archive fixes disabled, and
`TestRestoreUnderEarlierRulesRecordsItsHistory` with the first version. The case passes on real processes. A new gateway
also served keyed appends in front of replicas of 2c04144.

**Restores by 2c04144** recorded nothing, so after the upgrade the log served no earlier event, and an earlier key had the new
prefix. Each replica now derives those histories from the checksums in its archives. In the first version, a client that had read
the list before a replica had listed its archives gave events the wrong prefix, so a stream now says how many histories its client
knows. `TestEventLogThatTheReleaseRestoredKeepsItsEventsAndOffsets` runs that release, and failed without either part. As a cost,
while an archive is unreadable, the retry of a key that is older than the local log has an unknown outcome, unless this build has
bootstrapped the oldest history.

## Why it stays open

The bug remains if no replica's archive has both the restored op and the first op after the restore:
`TestKnownBugRestoreByAnEarlierReleaseRecordsNoHistory`. Then no fix exists. Equal backups of two histories restore to the same
state, and need different prefixes.
