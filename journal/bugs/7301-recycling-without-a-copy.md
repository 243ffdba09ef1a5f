# 7301: K17, K45: the log recycled ops that no store had

**Found by:** A model-run review of the archive.

**Symptom.** The ops of an object that was deleted since the last listing were recycled and lost. While its stores failed, ticketing recycled unarchived ops at four
fifths of the disk.

**Cause.** The retention trusted a listing that was up to a minute old, and preferred sales to the archive.

**Fix.** One rule covers both (`log_recycling_listing.go`): a segment is recycled only right after a listing, begun for that purpose, has found its ops in a store. One
store suffices, since the refill completes the others. If all stores fail, the log is full at its disk limit and refuses writes, as an event log does.
`delete_unarchived_events` selects the earlier behavior. A replica may still drop the ops that a state transfer replaces: its peers keep them by the same rule,
and a new replica with a small disk could otherwise never catch up, which it must before it creates its store.

A log whose retention equalled its disk limit would be full at a store's first error. So with an archive it keeps three quarters of that limit.

A model-run test of the runbooks (O7) lost events in the same way after `archive remove` of the only store, while the new volume was read-only. The rule covers that. The
uploader now also forgets the ops of a removed store, and `archive status` calls no op missing that a log has (`TestOpsOfARemovedStoreAreNotArchived`,
`TestCopyCheckCallsNoOpOfTheLogMissing`).

Not built: a read of each object by name. A replica that follows another's uploads knows only the last name, and merges change the names.

**Tests:** `TestLogKeepsTheOpsOfAnObjectDeletedSinceTheLastListing`, `TestRunningLogArchivesADeletedObjectAgainBeforeItRecyclesItsOps`,
`TestFullDiskRecyclesNoUnarchivedOp`, `TestOneWorkingStoreKeepsTheLogFromFilling`, `TestLogAtItsRetentionHasSpaceForAnOutageOfItsStore`.
`TestFailingArchiveLeavesAReportedGapInsteadOfAFullDisk` now sets the option.

**Cost.** Sales stop if every store fails until the disks are four fifths full. Each recycling takes a listing, of at most 5,000 objects per second on average, and
the log exceeds its retention until then. A listing does not find a corrupt object; the scrub does.
