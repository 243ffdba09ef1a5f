# 650: A write through a recovering backup had no deadline

Found by a model-run test of requests, commands and reads. A new gateway reached only a replica that was filling an
empty disk. Its hold applied after a pause of 90 s.

**Cause.** A replica without a commit reports the logged time 0, which a gateway takes for a cluster without deadlines.

**Fix.** Such a backup offers no forwarding if a peer's log has rules version 2. A primary that has not yet committed an
op of those rules still reports 0, for one commit.

**Cost.** A gateway that reaches only a recovering replica waits until that replica has a commit.

**Test.** `TestBackupForwardsOnlyWithALoggedTime`, and 2,000 new simulator seeds. In a rerun on real processes the hold
did not apply.
