# 585: An unreadable sector prevents the start, and a corrupt old record stays (open)

Found by a model-run review of the code. If a sector of the log after the checkpoint returns `EIO`, every start fails. A corrupt
record before the checkpoint is never rewritten. Neither loses data while another replica has the op, and the runbook "Damaged disk"
ends both.

**Cause.** The start returns any read error, and records are never rewritten.

**Not fixed.** Treating an unreadable block as a corrupt one would truncate the log there for good. An error that passes, on storage
that a majority shares, could then destroy acknowledged ops, whereas the failed start keeps them. An old record needs a replacement
of its whole segment file from a peer. Neither was implemented.

**Test.** `TestKnownBugUnreadableSectorPreventsTheStart` and `TestKnownBugCorruptRecordBeforeTheCheckpointIsNotRepaired` show them.
`TestEmptyDiskFetchesALogThatEachPeerHasWithAnotherCorruptRecord` checks the runbook's remedy. They were not run on real processes.
