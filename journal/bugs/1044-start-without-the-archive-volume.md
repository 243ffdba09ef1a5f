# 1044: A replica that started without its archive volume archived below the mount point

**Found by** a model-run test of the operator's tools. `status` stayed healthy, `tail` omitted half of the events, and a
restore from the real volume lacked the others.

**Cause.** The mount point was known only in memory.

**Fix.** The data directory stores it with the archive's path. The archiver and the feed fail while nothing is mounted
there. A replica with an empty data directory has no such record, and before Linux 5.8 there is no check.

**Cost.** One small file. To move an archive off its volume under the same path, the operator deletes that file.

**Test.** `TestStartWithoutTheArchiveVolumeIsAnError` failed before. The original case now stops at the degraded
`status`; in a copy that continues, `tail` and `backup` fail and each stop exits with 1. A restore then lacks the ops
that those stops have named, as after any failure of the archive.
