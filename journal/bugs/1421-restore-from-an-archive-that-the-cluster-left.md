# 1421: `restore` accepted an archive that the cluster had left

**Found by** a model-run test of the operator's tools. `archive_directory` was changed during a full stop, or because the volume was
full. `verify` and `restore` with only the first directory exited with 0, and the later sales were gone.

**Cause.** Only a replica that stopped while a majority served recorded the move, and that write needed free space.

**Fix.** A replica creates the empty file `HISTORY-OP.continued` in each earlier directory once it has an op that this archive lacks. It
retries in the background and at its stop, and also does so if it has no archive any more. `restore` and `verify BACKUP` need that op.

| Option | Verdict |
| --- | --- |
| Set `IsContinued` in the old end marker | It needs space, fails on a write-once volume, and is wrong if both paths name one directory. |
| **An empty file that names a committed op** | Chosen. It stays true if the cluster returns, or the paths are aliases. |

A directory without archive files gets no marker, since it may be a mount point without its volume.

**Cost.** One listing of each earlier archive per 10 s. A stalled one delays a stop by 1 s.

**Impossible.** If no replica can write to the directory after the move, it and the backup equal those of a cluster that stopped
before the move, for which `restore` must succeed. The same holds if 2c04144, which records no path, was the last to use it
(`TestKnownBugArchiveThatNoReplicaCanMarkSeemsComplete`).

**Tests.** `TestVerifyRefusesAnArchiveThatTheClusterLeftDuringAFullStop`, `TestEarlierArchiveIsMarkedOnceItIsMountedAndAgainBeyondAPeer`
and `TestArchiveIsMarkedAfterItsRemovalButNotUnderAnotherPath`. Both original cases pass on real processes.
