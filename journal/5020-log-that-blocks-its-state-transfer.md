# 5020: A log that blocks its state transfer

**Problem.** A backup with a disk of 300 MiB missed 450 MiB of log, and stayed out of the quorum for good in 3 of 5 runs. Its repair stops at
three fifths of the usable space, and it then fetches a peer's checkpoint (2051). The state had grown meanwhile, so that checkpoint lacked 16 to 62 MB.
The log could not shrink: version 0.4 wrote a checkpoint of its own for that, but nobody confirms one at an op that the peers have passed.

| Option | Outcome |
| --- | --- |
| Fetch at once if the log up to the peer's checkpoint cannot fit | Not built. The peers' checkpoint may be old at first, and be replaced when the disk is already full. |
| Reserve the size of the peers' state | Not built. It needs a new field, and the size of their next checkpoint is unknown. |
| Store an unconfirmed checkpoint | It would undo 2051. |
| Truncate the log to the own checkpoint | Not built. The commit, the watermark and the executed state would all have to go back. |
| Recycle the oldest segments beyond the own checkpoint | Chosen. The head stays, and a start already treats that gap as damage. |

The replica does that only after a transfer has found the disk full, if that checkpoint is after its head, and if the log is larger than the missing
chunks. A later op is then committed without this replica, so a majority of the others has every discarded op. Segments that the archive awaits stay.
Repair pauses while a live peer has such a checkpoint (5240).

**Cost.** A restart or a rollback between the discard and the end of the transfer makes the replica unverified, so it needs its peers as any damaged disk does.
The first attempt is wasted, and the second follows 2.5 s later.

**Result.** On real processes 6 of 6 runs caught up. So did 8 of 8 under load with a kill after the discard, and each then formed a majority with one peer.
`TestRepairedLogYieldsItsSpaceToAStateTransfer` fails without the fix. The random seeds do not reach the discard, because their disks report no free space.

**What remains.** 400 scripted runs with such a disk, load and random restarts had no loss and no wrong result; 187 reached the discard. In 8, the peers'
checkpoint was exactly at the blocked log's last op, so there was nothing to fetch, and the replica's own one did not fit. Letting the primary honor
`IsNeeded` there changed nothing. In 3 more, a peer was unverified beside such a replica, once after the full disk had prevented a start.
All of that needs a disk below the documented size, and is `TestKnownBugOwnCheckpointDoesNotFitBesideTheLog`.
