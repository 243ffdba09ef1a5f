# 7607: Archive calls in another process (K34, open)

**Found by** a model-run test with a FUSE mount. Entry 553 has the cause, and proposed this attempt.

**Attempt.** A `vfs.FileSystem` forwarded each call to a child process, by `net/rpc` over pipes. In the test with the file lease, killing the child after `Close`
ended the archiver, so no thread of the replica stayed in a system call. Writes of 4 MiB reached 277 to 357 MiB/s, against 1,395 to 1,546 directly, in three
runs each. It was not run on a FUSE mount.

**Why it was dropped.** The child still makes the call. A lease lets it be killed, but the waits of 553 do not, so the process that stays would be the child,
in the same unit or container. A library's program would also have to start itself as that child. A pending write or rename of an orphaned child could
take effect after the next process has taken over the store, without the old replica being visible.

**Test.** `TestKnownBugArchiveSystemCallOutlivesClose`.
