# 7901: RF2: two overlapping removals counted each other's store

**Found by:** A model-run test of the fix in 7302.

**Symptom.** Two runs of `archive remove` for the two complete stores both exited with 0, and the runbook deleted all 1,200,000 events.

**Cause.** Each verified the catalog of its start, and the edit has no precondition.

**Fix.** `archive remove` and `member remove` check before and after their commit that the catalog has each store that they counted. `archive remove` also compares
the epoch of the members, which a change of the members does by itself. The first check refuses without an effect. The second makes the later of two simultaneous
commits fail, so that nobody deletes its files: neither command deletes any.

Not built: a precondition in the edit. Version 0.5 rejects unknown fields, so it would not protect a cluster during its upgrade.

**Tests:** `TestRemovalNoticesThatACountedStoreIsRemoved`, `TestRemovalFailsIfACountedCopyIsRemovedBeforeItsCommit`.

**Cost.** A removal must be repeated if the members change or a store is forgotten during its reads. After a failure of the second check the store is forgotten, and
the operator adds it again if ops are missing.
