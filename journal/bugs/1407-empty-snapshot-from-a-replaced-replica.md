# 1407: A replica that caught up served an empty snapshot

**Found by** a model-run test of the change feed. During 12 disk replacements, 25 of 93 snapshots were complete but had no seat,
although 10 were sold. The next offset was then lost.

**Cause.** A subscription avoided only a replica whose op did not advance. A replica takes a snapshot at its own op.

**Fix.** A snapshot starts only on a replica that has the highest op of the first poll, and of the previous one.

| Option | Verdict |
| --- | --- |
| Request the snapshot at that op | It needs an earlier checkpoint, which a small `retention_bytes` may not keep. |
| Decide by the first poll | Under load only the primary would qualify. |
| **Poll again after a delay, if a replica lacks the op** | Chosen |

**Cost.** Under load a snapshot starts after that delay. It comes from the primary if all backups lag by more.

**Test.** `TestSnapshotIsNotReadFromAReplicaThatCatchesUp` fails without the fix.
