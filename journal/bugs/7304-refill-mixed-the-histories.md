# 7304: O1, O2, O4, O6: a refilled store mixed the objects of a fork and its parent

**Found by:** A model-run test of the runbooks.

**Symptom.** After a lossless forced quorum and a refill, `status` was healthy, but the store could not replay its first ops alone (69,000 events were lost with the
other store). `verify` called such a store corrupt, a prune hid ops after its checkpoint, and after three forks `tail --archive` printed wrong offsets.

**Cause.** A fork archives its log again, so an inherited op may have two files. The refill took either, and each checkpoint under its own name. But a reader finds
only the checkpoints of histories that have a file, dropped all files of a parent after the fork's prune, and expected a checkpoint of each history.

**Fix.** The refill prefers the parent's file, and names a checkpoint and its marker after the file with the next op. A store's status counts no checkpoint that a
reader of that store would miss, so existing stores are repaired. The feed omits only the parent's objects before the prune, and `verify` accepts a related
history's checkpoint. A history whose files end before the op that has logged its fork takes its ancestry from a successor.

Not built: naming every copy after the present history. After a restore to an op before the fork, nothing in such a store would show whose offsets those are.

**Tests:** `TestStoreNeedsNoOtherOneToFindItsFirstCheckpoint`, `TestPruneOfAForkHidesNoOpThatOnlyItsParentHasArchived`,
`TestForkNeedsNoCheckpointIfItsParentLeadsToItsFirstOp`, `TestSuccessorSuppliesAForkThatOnlyItsFilesHaveLogged`.

**Cost.** In a refilled store, a backup of the fork whose checkpoint precedes the fork prunes nothing.
