# 553: A stalled archive mount delays the exit of a replica (open)

**Found by** a model-run test with a FUSE mount that never answers. SIGTERM did not end a replica within 15 s.

**Cause.** The replica finishes its stop, prints its error and exits, and its main thread is a zombie. Other threads
stay in uninterruptible waits of the kernel (`fuse_lock_inode`, `d_alloc_parallel`). That needs other processes that are
blocked on the same mount: with the other two replicas of the machine killed first, 10 of 10 runs ended in time, and
with them running 12 of 15 did not.

**Not fixed.** No signal ends such a wait. Only a separate process for all archive I/O would avoid it.

**Test.** The symptom needs root, FUSE and a race in the kernel. `TestKnownBugArchiveSystemCallOutlivesClose` shows the
cause with a file lease: a thread of the replica stays in a system call on the archive after the log is closed.
`TestStalledArchiveDoesNotBlockClose` covers the close of the feed.
