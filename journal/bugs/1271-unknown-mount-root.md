# 1271: One start without `mountinfo` made the archive fail after the next restart

**Found by** a model-run test of the fix of entry 1170, which caused it. Replicas with a bind mount started once without
`/proc`, and then with it. `status` reported a missing archive volume.

**Cause.** An unknown mount root was stored as `/`, so the real one counted as another directory.

**Fix.** An unknown root has its own value, and matches any mount.

**Cost.** While either root is unknown, the check is only that of entry 1044.

**Test.** Two new cases of `TestBindMountOfAnEmptyMountPointIsNotTheArchiveVolume` failed without the new comparison. The
original case passes on real processes.
