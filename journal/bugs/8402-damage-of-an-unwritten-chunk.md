# 8402: A checkpoint missed the damage of an unwritten chunk

Found by a model-run test of the majority's results ([7413](7413-damaged-memory-in-unlogged-reads.md)); the [check of the arguments](../checks/7017-check-of-the-arguments.md) named the fix.

**Effect.** A bit flipped in a part of the state that no request wrote again. The replica's state hash stayed that of its peers, and it served the damage to unlogged reads without an end.

**Cause.** A checkpoint hashed only the chunks that were written since the previous one.

**Fix.** After those, the checkpoint's worker reads each other chunk that is stored or has a resident page, and compares it with the manifest. One that differs, although no writer has listed it, joins the checkpoint.
The state hash then differs, so the replica is outvoted and restarts from its confirmed checkpoint. Since [8953](8953-awaited-checkpoint-skipped-the-comparison.md), only a cancellation stops that comparison.

| Option | Verdict |
| --- | --- |
| Mark all chunks dirty | Every write would need the undo log until the whole state is copied. Not built. |
| Stop the replica at once | A write without a mark in a correct state machine would stop all replicas. Not built. |

**Tests.** `TestSnapshotFindsDamageOfUnwrittenChunks`, and on real processes `TestReplicaWithDamageOfAnUnwrittenChunkIsOutvoted`.

**Cost.** Each checkpoint reads and hashes the whole resident state, in the background, before it reports its hash.
