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

## Why it stays open

A restore that 2c04144 itself ran has recorded nothing. After the upgrade that log serves no earlier event, and within
the key window an earlier key has the new prefix: `TestKnownBugRestoreByAnEarlierReleaseRecordsNoHistory`. Without the
old archive no fix exists, since equal backups of two histories restore to the same state. With it, a fix is left to try:
each replica could derive the list from the archive, as `tail --archive` does.
