# 042: Checkpoint store

The state is up to 1 GiB, a checkpoint follows every few seconds at peak, and the disk may exceed the retention
by 2 GiB. A restart must take at most 5 s.

| Option | Verdict |
| --- | --- |
| One full file per checkpoint | Writes 1 GiB however little changed, and extends a file each time. |
| A base file and deltas | Needs compaction, which needs a third copy; the restart time varies. |
| Two fixed slots per chunk | Cannot keep a pinned third version, and stores zeros. |
| Free extents of one file (chosen) | Writes only changed chunks, without zero runs, over blocks that were written before. |

The allocator is rebuilt from the retained manifests at each checkpoint, so no free list is stored. It is first
fit; chunks are padded to 4 KiB. The price is a file that never shrinks.

Zero runs are removed with a bitmap of 16-byte cells, without a branch: 5.9 GB/s on a random half-empty chunk
(`BenchmarkRemoveZeroRuns`). A general compressor was not tried. The roofline has s2 at 0.9 to 1.6 GB/s, the
live bytes are mostly random IDs, and its output may change with its version, whereas the state hash covers the
stored bytes and must be equal on all replicas.

The manifest and the metadata are each two files that are overwritten in turn. Writing a new file and renaming it
is as atomic, but needs free space, and leaves one copy that a single bit flip destroys.

`BenchmarkRestart` opens a directory with 1 GiB of chunks and 1 GiB of log after the checkpoint, and verifies
all of it, in 1.2 s on a busy machine, with six reads in flight. Executing that log comes on top.

## Backups

A backup is the latest checkpoint and the committed log after it. Forcing a new checkpoint would make it smaller,
but needs a majority, and a cluster without one is when a backup is needed most. The log is sent first, because
pinning it would let a slow download fill the disk. During an on-sale, a backup of 417 MB took 2.7 s at the
default rate limit; verifying it took 0.1 s and restoring one replica 1.4 s.
