# 1170: A bind mount hid a missing archive volume

**Found by** a model-run test of the fix of entry 1044. Each replica ran with a bind mount of `archive_directory`, as
systemd's `ReadWritePaths` and container runtimes create it. After a restart without the volume, `status` was healthy, and
`tail` exited with 0 after 414,716 of 800,000 events. systemd itself was not run.

**Cause.** The check asked only whether the path is a mount point, which a bind mount always is.

**Fix.** The data directory also stores the mounted directory's path within its file system. Another path counts as a
missing volume, unless it is the end of the stored one, as after a late mount. `restore` no longer takes an empty bind
mount for a volume (`TestRestoreRefusesAnEmptyBindMountAndAcceptsAnEmptyVolume`). Entry 1272 covers equal paths.

**Cost.** A read of `/proc/self/mountinfo` per listing. To bind another directory, or to run a replica without its earlier
bind mount, the operator deletes `archive-volume`.

**Test.** `TestBindMountOfAnEmptyMountPointIsNotTheArchiveVolume` failed before. In the original case `status` is now
degraded and `tail` fails.
