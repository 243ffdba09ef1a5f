# 1272: A missing volume is undetected if its bound directory ends with the mount point's path

**Found by** a model-run test of the fix of entry 1170, on real processes. The volume had a directory with the same path as
`archive_directory`, which was bound there. Each replica bound it again, as `ReadWritePaths` does. After a restart without
the volume, `status` was healthy.

**Cause.** The check compares paths within file systems, and accepts a suffix of the stored one.

**Test.** `TestKnownBugMissingVolumeIsUndetectedIfItsBoundDirectoryEndsWithTheMountPoint`.

## Why it stays open

No fix was attempted, and one is left to try: a random ID in the archive and in `archive-volume`. It needs a rule for a
replaced volume and for a late mount. Device numbers do not suffice, because a reboot can change them.
