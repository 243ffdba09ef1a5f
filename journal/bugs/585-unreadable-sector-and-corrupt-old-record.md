# 585: An unreadable sector prevented the start, and a corrupt old record stayed (partly open)

Found by a model-run review of the code. If a sector of the log after the checkpoint returned `EIO`, every start failed. A corrupt
record before the checkpoint was never rewritten.

**Cause.** The start returned any read error, and nothing fetched an op that the log already counted as its own.

**Fix.** A failed read marks its segment. The replica requests the op with the existing repair message, checks it against the
checksums around it, and replaces the file by a patched copy, since a write in place could tear the neighbors. Up to 16 blocks of
a file count as corrupt if they keep failing between successful reads of that file. Any other error still fails the start: one
that passes, on storage that a majority shares, must not truncate their logs.

A model-run test of this fix found that the feed answered 410 for a corrupt record, so a consumer lost its offset if each replica had
one at another op. It now answers 503 until the repair. `TestTailWaitsForTheRepairOfCorruptRecords` failed before that.
The first version no longer told a cursor that the op was missing, which simulator seed 22154 refused.

**Cost.** A repair writes one segment, and ends the newest one early if the record is there. Nothing scrubs the log, so a record is
repaired only once the archiver, the feed, a backup or a peer has read it.

**Test.** `TestUnreadableSectorCountsAsDamage` and `TestCorruptRecordBeforeTheCheckpointIsRepaired` showed the two bugs before, as
tests of known bugs. `TestRepairRestoresAnyCorruptRange`, `TestRepairRefusesAPrepareOfAnotherLog` and
`TestTransientReadErrorVoidsNoOp` check the limits. `TestCorruptRecordLeavesNoGapInTheArchive` fails on real processes without the repair;
`EIO` was not run on them.

## Fixed: an unreadable first block in a file without another record

Such a file may be a spare, or the newest segment. If the block keeps failing between successful reads of the metadata, the start records a loss of
more ops than a segment holds, renames the file, and recovers. So a majority of such disks waits for the operator instead of serving a shorter log.

**Cost.** The renamed file keeps its space until the next one replaces it. A bad spare costs a recovery.

**Tests.** `TestUnreadableOnlyRecordOfAFileDoesNotPreventTheStart` was the expected failure. `TestUnreadableOnlyRecordCountsAsALossOfUnknownOps` and
`TestReadErrorOfTheWholeDeviceMovesNoFile` check the limits. It was not run on real processes.

## Why it stays open

The start still fails with a second such file, or with more than 16 unreadable blocks in one: `TestKnownBugManyUnreadableBlocksOfAFilePreventTheStart`.
Those look like a failure of the device, which may pass and may affect a majority. Voiding their logs would turn that outage into a loss.
