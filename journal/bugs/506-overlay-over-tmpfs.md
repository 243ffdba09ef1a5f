# 506: A data directory on an overlay over tmpfs was accepted

**Found by** a model-run check of the documents. A diskless machine has such a root, and loses the log at a reboot.

**Cause.** The check read the type of the file system, which is that of the overlay.

**Fix.** On an overlay, the replica syncs one page of a temporary file and asks the kernel to evict it. A page that stays in memory
has no other copy. The mount table was not used, because a container cannot resolve the upper directory.

**Test.** `TestDataDirectoryOnAnOverlayOverTmpfsIsRefused` failed before. The original case passes.

A RAM disk, a loop device on tmpfs and an overlay with the option `volatile` are not detected. They break the assumption that a
disk that reports a sync has stored the data.
