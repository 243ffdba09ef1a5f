# 1253: A check of entries 549, 579, 580, 1120 and 1125

A model-run check that was independent of those fixes.

- **Tentative checkpoint.** It was unsafe, and is undone (entry 1250). 1,500 new ticketing seeds and 500 event log seeds pass without it.
- **Restores by 2c04144.** That release restored one backup twice, without the later archived ops, beside one archive. After a rolling
  upgrade, three replaced disks and a kill of all replicas, all 700,101 events and an earlier key had their original offsets. Offsets of
  the omitted ops and of the other restore were refused.
- **Lists.** No finished `packlog list` repeated or omitted a seat during transfers, but steady transfers make it fail (entries 1251
  and 1252). The TypeScript iterator was only read: it yields nothing before an attempt is complete.
- **Stream limit.** Only read. Each path releases the slot that it took.

**Changed tests.** The oracle's edit accepted a backup's checkpoint in place of a logged op, which was weaker. It is undone.
`TestEventStreamReportsOnlyATemporaryFailureAsAnEvent` only gained cases.
