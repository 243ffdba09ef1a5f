# 1260: A diverged replica served its withheld changes after a state transfer

**Found.** A model-run check of the leads of 1234. A backup with an unversioned rule was paused while it executed a deposit, and
later fetched a checkpoint. Its feed then had the balance 1013 instead of the acknowledged 13. With the correct build it had 13.

**Cause.** The withheld changes stayed in memory. The agreement on the installed state raised the feed's limit past them.

**Fix.** Loading a copied checkpoint discards all withheld changes. A rollback to an own checkpoint discards those after it, and
records them again.

**Cost.** The gap that a state transfer leaves in the recording starts after the last agreed op.

**Test.** `TestDiscardedChangesAreNotServedAfterTheLimitRises` covers the feed. In the rerun the replica reports the op as not retained.
