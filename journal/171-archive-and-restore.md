# 171: An archive and a restore that omit nothing

## The last op

The log derived the commit from the `Commit` field of later prepares, so the last op of an idle cluster was never archived.

| Option | Verdict |
| --- | --- |
| Log an empty prepare after each idle period | A write on every replica for the sake of an option, and it needs a majority. |
| Pass the commit op to the log | Wrong while a truncation or reset is queued: the disk then has another prepare at that op. |
| Pass the committed view and op on each tick | Chosen. The log accepts it only if its index has that view at that op. |

## The interval

Partial segments were archived once a minute. Once a second would create 86,400 files per day and replica.
Appending to the last file needs a format with padding, and a torn append could damage what a reader has listed.
So the last file is replaced by a longer one while it is below 1 MiB, and `ArchiveFile.Read` follows the replacement. That costs at most 1 MiB of writes per second.
Storage that refuses the deletion gets one overlap and then plain small files.

At 30,000 requests/s on three replicas, 16 samples of the lag were all below 0.8 s. It was not measured at peak load.

The archiver left the maintenance goroutine, where a stalled network file system blocked the start, the preparation of segments and the shutdown.

## Further cases

- A second history under one cluster ID archived nothing below the first one's last op. Files are named by history.
- A volume that is mounted after the start hides the files so far. The archiver notices the new device and inode, and archives the retained log again.
- A restore exited with 0 after omitting ops if: the old cluster had an archive and no option named it (the backup now records that); the archive ended before the backup;
  one of several `--archive` directories was empty; files lay deeper than one level, or were compressed; a link had no target; `--to-op 0` was given.
- `verify` missed a deleted oldest, middle or newest segment, a shortened last segment, a deleted copy of the metadata or manifest, contradicting archive files,
  and a gap between a backup and the archive. A log without its first or last file is a valid log, so `segment-range` records both sequences.
  It is written in the background after a segment switch, and a start does not rely on it.

Not detectable: the deletion of the newest archive files of every replica. A record of the end would lie in the same directory.

## Simulator

Runs with an archive now take backups during the faults, and make the archive unwritable at times. At the end the archive must reach the last executed op,
and each backup must restore that op and the cluster's state hash. The first version of the check had a race: a backup can hold a committed op that no replica has executed yet.
It also waited for only one replica, whose archive may have a gap from a state transfer (seed 500350 at 548599c).

Tests: `TestLastOpIsArchivedOnlyOnceItIsCommitted`, `TestRestoreHasTheLastSaleOfAnIdleClusterAndNamesThePausedSales`, `TestVerifyFindsEveryDeletedFile`,
and the rest of `storage/archiver_test.go` and `backup/omission_test.go`.
