# 8400: The salvage of a full disk voided the only copies of acknowledged ops

Found by a model-run test of damaged logs ([7507](7507-salvage-omitted-the-end-of-a-long-log.md)); the [check of the arguments](../checks/7017-check-of-the-arguments.md) named the fix.

**Effect.** Every log was damaged, each at another op, and the disks had no space for a copy of the later records. The start voided those, and kept
256 MiB in memory. After a second restart no replica had them. A full disk also deleted the files that an earlier damage had left.

**Cause.** The start preferred running to keeping the records.

**Fix.** After `ErrNoSpace` the start gives each such segment a hard link, before it voids any, and deletes only the copies whose prepares are all linked.
If a link fails, the start fails with `ErrNoSpace`. The linked segments occupy the space that their replacements need, so a link is removed once the log has passed
its last op in the same or a later view, or a serving peer has committed that op. A disk with space still makes copies, which a second bad sector does not affect.

| Option | Verdict |
| --- | --- |
| Rename the voided segments | Before the truncation they would count as lost files, and the first one still has live ops. Not built. |
| Keep the links until the replica is verified | It needs space for the end of the log twice, which the disk lacks. Not built. |

**Tests.** `TestSalvageOfAFullDiskSurvivesACrashAtEachCall`, `TestFullDiskKeepsTheSalvageOfAnEarlierDamage`, `TestFullDiskWithoutHardLinksVoidsNoRecord`,
`TestFullDiskTakesTheOpsThatReplaceItsSalvageLinks` and `TestDamagedLogsAreMergedOnFullDisksAfterASecondStart`. The simulated disk now has hard links.

**Cost.** The merge of logs on full disks needs about three segments of space, which the spare files normally provide. Without that, or without hard links, the replica waits for space. See also [8951](8951-salvage-links-after-a-power-loss.md).
