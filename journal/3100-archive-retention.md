# 3100: Retention of the archive, and a restore without a backup

**Problem.** An archive grew until an operator took a backup and pruned each store with it, and a restore needed that backup although the store had checkpoints.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The base of a prune | Each store's own newest expired checkpoint. The catalog gets the highest. | One checkpoint for all stores: a failing store would stop the prunes of the others. |
| Who deletes | The store's uploader, from the objects before a base that it has read in full | A lease: two replicas delete only before their own bases, so the later base survives. |
| When | Once the store has the op of the prune | At its commit: a cluster that is restored without that op reports the deleted ops as missing. A full store does not wait, since it cannot get that op. |
| The clock | The lower of logged and calendar time | An object's modification time: a copy resets it, and one wrong clock would delete everything. |
| Checkpoints of an idle cluster | The primary requests one per eighth of the retention. | Only those by size: a quiet cluster would never prune. |
| An earlier history | Deleted whole, newest object first, by the age of its own last op | By the first op: a rehearsal in the same store would delete the log of the running original. |
| The history of a restore without a backup | The only one, or `--history` | The newest: it may be a rehearsal. |
| Slow consumers | They lose their offsets, and `status` warns before. | Waiting: one abandoned name would end the retention. |

`TestArchiveRetentionSeeds` adds retention to the faults of shared stores, and restores each store three times in a row.
`TestAcknowledgedDataSurvivesStoreFaults` kills the uploader and fails the store during the prunes, and ends with a restore from the store alone.
