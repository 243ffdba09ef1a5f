# 7506: A backup that heard only another backup missed the last commit

Found by seed 49 of `ticketing-diverging`, after [7502](7502-claim-of-a-dead-process.md) had changed the timing of its start.

**Effect.** The primary had damaged memory and no link to one backup. The two others disagreed on the last op, and no request completed.

**Cause.** That backup had repaired the op before its commit, and learned commits only from the primary or from later prepares. So it never executed it.

**Fix.** A backup that votes against its primary adopts the commit of any peer whose committed prepare is in its log.

**Tests.** `TestBackupThatHearsOnlyAnotherBackupLearnsTheLastCommit`, and the seed.

**Cost.** None.

The same change of timing made `TestPeerWithAFullDiskVerifiesARebootedReplica` fail: the metadata grew by its extension on a full disk. That needs blocks below
4 KiB, which only the simulator has. A replica with a history now always allocates the whole size.
