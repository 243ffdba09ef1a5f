# 8800: A diverged replica renamed the present log in a shared store

**Found by** a model-run test of [8200](8200-uncompared-log-served-lost-changes.md) on real processes.

**Symptom.** A diverged replica returned to an event log with `archive_stores`. It renamed every object after the divergence to `*.abandoned`, and `tail` then had 500 of 48,510 events.
It also uploaded its lost ops, which the other replicas then served. A replica that could be compared did both before it exited.

**Cause.** The uploader took a contradiction with its own log as evidence against the store. Its guard, a further commit, applied only to a store that the catalog has as shared,
and the first pass precedes the load of the catalog.

**Fix.** The replica records the commit that it has in normal status under a serving primary (`Log.ConfirmCommit`). A rename needs the contradicted op to be
confirmed, and in a shared store a confirmed commit after the listing. Before the first confirmation, the uploader also adds nothing to a store that contradicts it.

The other deletions were read for the same mistake. A compaction deletes a part only for an intact object with its checksums. An upload and a refill delete only corrupt
objects, or a second copy of an intact checkpoint. A prune waits until the store has the head of the log, which a contradiction prevents.

**Test.** `TestUnconfirmedLogChangesNoStoreThatContradictsIt`.

**Cost.** Such a replica reports an archive error until it has rejoined.
