# 502: The history ID survived the loss of a majority

**Found by** model-run tests of recovery and of the operator's tools. Two disks were lost, the third was behind, and the operator
trusted it. Op numbers and session IDs were then used again under the same history ID:

- Two clients shared a session, and acknowledged appends were not stored.
- Consumers skipped new sales without an error.
- The feed served abandoned events from the archive.
- The archive forked, and a restore omitted the later sales.

**Fix.** A replica that has lost its log is verified only in a successor history, if it forms a majority with the lost and the
absent disks. The ID names the earlier history and the last surviving prepare, and only a disk with both follows it. So a
returning disk with abandoned ops is refused, and keeps them. Streams and gateway links of the earlier history end, and a node
whose gateway served that history restarts within its process.

| Option | Verdict |
| --- | --- |
| A new history at every trust | It ends offsets and backups after a trust that loses nothing. |
| The trusted replica draws a random ID | Trust in two replicas would begin two histories. |
| **The ID is a hash of the history, the log and the generations, once the connected replicas agree on them** | Chosen |

Four simulator seeds then began a successor when a replica that had never been verified was trusted. The metadata now records
that no peer knew an earlier disk of the replica, and such a disk begins no successor.

A session that the surviving log contains continues: its secret is checked again at the reconnection, and its ID is not reissued.

**Cost.** Offsets and backups end even if the surviving disk had every op, which no replica can know. Lost events that the
earlier history's archive has are read with `tail --archive` (see journal 1422 for the others). All replicas need this build before such a trust.

**Tests.** `TestTrustAfterTheLossOfAMajorityBeginsASuccessorHistory` and `TestDiskWithAbandonedOpsIsRefusedByTheSuccessorHistory`
failed before. `TestTrustAfterALostMajorityEndsTheOffsetsAndStreamsOfTheHistory` runs real processes. The four original
cases pass.
