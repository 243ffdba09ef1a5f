# 1270: After a prune, a read from `oldest` printed an earlier history and failed

**Found by** the model-run test of entry 1173. After a prune of a restored event log, `tail` printed the 1,000 events from
before the restore, and exited with 2. Without an active consumer that also happened 15 s after the prune.

**Cause.** The status came from a cached listing of the archive. A subscription moves an expired start only before its
first batch, and the earlier history was still readable.

**Fix.** A replay lists the archive again. So before it delivers the first batch of an earlier history, a subscription from
`oldest` checks that the serving replica still reports that op. Otherwise it treats the start as expired on that replica.

**Cost.** One status call per such start. If that call fails, or the prune follows it, the read still exits with 2.

**Test.** `TestOldestOmitsAnEarlierHistoryThatAPruneHasDisconnected` failed before. The original case passes on real processes.
