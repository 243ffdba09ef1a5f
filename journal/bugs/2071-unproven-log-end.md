# 2071: A log of an earlier release whose end nothing proves

**Problem.** Releases before 0.4 recorded neither the size of the newest log file nor, in time, its existence. After a crash, a shortened
file looked like an intact log. Beside an empty disk and a lagging replica, the cluster then served without acknowledged ops.

| Option | Verdict |
| --- | --- |
| Refuse the directory until the old release has closed it | The old release makes the same guess. |
| Count every such log as a loss of unknown ops | Built. The three `TestKilledClusterOf...` tests then waited for `recover --trust-disk`, which begins a history and ends all sessions, although no disk had a fault. |
| **Record the end as unproven** | Chosen. |

A clean close proves the end, and so does the watermark of the directory's generation; a log below that watermark is damaged. Otherwise the
metadata gets `wire.UnprovenLogEndOp`. Recovery counts that disk as lost, except if every replica replies and none is empty or damaged: each
committed op is then in some reply, unless a majority of the disks was shortened. That equals a majority of old disks, which no release can detect.
A single replica has no peer, so it waits for `recover --trust-disk`.

**A deleted data directory.** A running replica compared its directory with the locked one, but ignored `ENOENT`, and so acknowledged into unlinked
files. It now also compares the open log file with its path, because `rm -r` leaves a mount point in place. It polls every 500 ms: a check after each
sync would cost a system call per write, and could not help against a deletion just after it (`TestReplicaExitsWithoutItsLogFile`).
