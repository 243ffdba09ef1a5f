# 170: Where RWF_DSYNC is trusted

## Problem

On fuse-overlayfs a backup acknowledged writes that were never synced. `strace -c` on the FUSE daemon, for 200 requests to three replicas:

| Version | `fdatasync` calls |
| --- | --- |
| 2d8a5a7 | 205: only the primary's, whose writes are synchronous |
| Now | 609 |

The kernel accepts `RWF_DSYNC` on every file system, and each file system must honor it in its own write path. So a successful write proves nothing.

## Options

| Option | Verdict |
| --- | --- |
| Exclude FUSE | The next file system with the same defect loses data again. |
| Always write and then `fdatasync` | A second call per append, and no AIO: it gives up what journal 040 measured. |
| Trust the flag on ext4 and XFS only | Chosen. One `fstatfs` and one empty `pwritev2` per file that is written, and the same calls per append as before. |

The check is per file, not per directory, because a single file can be a mount or a link. Overlayfs reports its own type and gets `fdatasync`.

## Further cases

- The metadata, the manifests and the erasure of segments used the same flag. All go through `WriteDurably`.
- Every write used `pwritev2`, which a seccomp profile may refuse. Plain writes now use `pwrite64`, and the empty probe selects the fallback for durable ones.
- A profile that allows `io_setup` but not `io_getevents` would have left the first AIO write pending for ever.
- A file system may accept `O_DIRECT` at the open and return `EINVAL` at the transfer. The descriptor then drops the flag and repeats the whole transfer.
  This is no retry of a failed sync, since the refusal precedes any I/O.
- A read-only or forbidden `/dev/shm` prevented the start. It now counts as absent, but only if it holds no watermark: one that cannot be raised could verify an old disk later.

Not changed: a file system that refuses `fsync` on a directory, or `fadvise` when buffered, has no safe alternative.

Tests: `TestAppendSyncsExplicitlyOnUnlistedFileSystem`, `TestAppendNeedsNoSecondCallOnExt4AndXFS`, `TestRefusedDirectTransferUsesThePageCache`,
`TestAsyncAppenderIsRefusedWithoutCompletions`, `TestUnwritableWatermarkDirectoryIsRefusedOnlyWithAWatermark`, `TestClusterServesUnderARestrictiveSeccompProfile`.
They make `fdatasync` fail with a seccomp filter, which shows whether it is called without a hook in the product.
