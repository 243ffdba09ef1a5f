# 1272: A missing volume was undetected if its bound directory ended with the mount point's path

**Found by** a model-run test of the fix of entry 1170, on real processes. The volume had a directory with the same path as
`archive_directory`, which was bound there. Each replica bound it again, as `ReadWritePaths` does. After a restart without
the volume, `status` was healthy.

**Cause.** The check compared only paths within file systems, which can be equal for two of them.

**Fix.** `archive-volume` also names the replica's end marker, and holds its op of at most about a minute ago. At a start, a
bind mount must have that marker with at least that op. So neither an empty directory nor an old copy below the mount point
passes. The marker already identifies the archive, so no random ID is needed. The root of a volume is accepted as before.

**Cost.** One small write per minute if the archive is below a mount point. An operator who empties a bind-mounted archive,
including its `*.end` files, while the replica is stopped must delete `archive-volume`.

**Open.** An empty data directory has no record (`TestKnownBugReplacedDiskAcceptsAMissingArchiveVolume`). Its files, mounts and
settings equal those of a new machine with a new local archive, which must work, and a peer's mounts say nothing about this
machine. So no check can tell the two apart without a new setting that names the volume.

**Test.** `TestMissingVolumeIsDetectedIfItsBoundDirectoryEndsWithTheMountPoint` failed before. Unlike the test of the open
bug, it removes the volume's files: with them in place, its setup was that of a late mount, which must pass.
