# 1041: After a prune, `tail --archive` printed events that a restore by 2c04144 had discarded (partly open)

**Found by** a model-run test of the backup tools.

**Cause.** The history IDs of 2c04144 are random. Only the parent checksum in the first file of the restored history
names the restored op, and a prune deleted that file.

**Fix.** `prune-archive` first stores that checksum in the name of an empty file.

**Cost.** One marker per directory of such a history. On a full volume the prune continues without it.

**Test.** `TestPruneKeepsTheOriginOfARestoreByAnEarlierRelease` failed before.

## Why it stays open

If 2c04144 has also done the prune, the record is gone: `TestKnownBugPruneByAnEarlierReleaseLosesTheRestoredOp`. Take a
restore to op 50 that is followed by 20 appends, and one to op 60 that is followed by 10, and prune both at a later op.
The earlier history's files, the later op numbers and the event counts are equal. The rest differs only in hashes over
the deleted ops, which cannot be computed without them. Ops 51 to 60 must be printed in one case and not in the other.
