# 7507: The salvage omitted the end of a long log (K30)

Found by a model-run test of logs that are damaged at different ops.

**Effect.** If over 256 MiB followed the damage on every replica, the cluster waited, although each op existed.

**Cause.** The salvaged prepares had to fit in memory, and the start voided the rest.

**Fix.** The start writes the rest to one file per segment. The replica reads the file with its next op when its log has reached that.

A disk without space for those files is the subject of [8400](8400-salvage-of-a-full-disk.md).

**Tests.** `TestSalvageKeepsTheEndOfALongLog`, `TestDamagedLogsAreMergedBeyondTheSalvageInMemory`, `TestSalvageOverflowSurvivesASecondDamageUntilTheLostPositionIsCleared`.

**Cost.** A start with a damaged log copies all later records once, and keeps that copy until the replica is verified.
