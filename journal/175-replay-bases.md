# 175: Changes that the log or the archive can reproduce

## Problem

With 64 MiB of retention a stopped consumer lost 200,101 changes, although the archive held every op. A replay needs a state to
start from, and a replica kept only its latest checkpoint. So the log before that checkpoint, most of `retention_bytes`, and the
whole archive served no consumer.

## Options

| Option | Result |
| --- | --- |
| Give the recording more of the disk | It helps no first consumer and uses no archive. |
| Let a named consumer pin the log | A forgotten consumer fills the disk. |
| A second state that trails the end of the log | A core and a copy of the state at all times |
| Copy old checkpoints to their own files | Writes the whole state, beside the log, for each one |
| **Keep old checkpoints pinned in the chunk file** | One small file each. They take only the chunks that differ. |
| Replay the archive from op 0 | Needs nothing, but takes as long as the history, and fails after a restore or once old files are deleted. |
| **The same, and a checkpoint in the archive per 32 times its size of decoded log, and after a gap** | About 6% more archive, if the log compresses to half |

Only the chosen options were built. The checkpoints get a quarter of `retention_bytes`, the recording a quarter, and the log the rest.
The decision to retain one is taken in `FlushChanges`, just before it is replaced, so it needs no timer and runs in the simulator.

## What failed

- Over their share, I first released the newest checkpoint. That left one long gap, and when the log passed the checkpoint before it the
  feed served 48% of the log with 8 checkpoints. Now the one with the closest neighbors goes.
- I first charged the log with the bytes that the checkpoints use. The chunk file does not shrink, and it was larger by fragmentation and by
  the checkpoint that is retained before the next one is measured: 883 KB for a share of 524 KB and a state of 62 KB. A restart also forgot
  the high-water mark. The log is now charged with the size of the file beyond two states.
- Pinned chunks could keep a checkpoint from fitting a full disk, and so the log from ever being recycled. A checkpoint that finds the disk
  full releases them all.

## What stays

A state whose checkpoints differ by more than a quarter of `retention_bytes` keeps none; the recording and the archive still work.
Without an archive, the log before the oldest checkpoint, at most half and usually a sixteenth, cannot be replayed.

## Memory

A replay is refused unless the size of the state's chunks and 256 MiB fit below the limit of every enclosing cgroup and the machine's
`MemAvailable`. That size misses huge pages and growth, so the replay measures again after each MiB of input and ends if the 256 MiB are gone.
A stream that is blocked on its consumer does not measure; it is closed after a minute. No test runs in a real cgroup with a limit.

## Tests

`TestRetainedLogIsServedWithoutARecordingAndWithinTheDiskBound`, `TestArchivedOpsAreServed`, `TestArchiveOfAPeerFillsAGap`,
`TestStoppedConsumerGetsItsChangesFromTheArchive`, `TestReplayRespectsTheAvailableMemory`, `TestMeasureAvailableBytesTakesTheLowestLimit`.
