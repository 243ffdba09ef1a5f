# 1504: New disks with a new archive omitted the archived events

**Found by** a model-run check of entry 1180. Each replica in turn started with an empty disk and another `archive_directory`.
`status` was healthy, and `tail` exited with 0 after about 19,000 of 151,000 events.

**Cause.** A replica learned its earlier directories only from its data directory and its current archive.

**Fix.** The node status has `archive_paths`. At its start a replica asks each peer for them, until that has answered. It adds its own
subdirectory of each such archive to its earlier directories, if that has ops of its log.

| Option | Verdict |
| --- | --- |
| Read the peers' `earlier-directories` | No such file exists if every replica moves in this way. |
| Add a path that is missing on this machine | It fails the feed if `archive_directory` differs between the machines. |

**Cost.** One status call per peer and start, repeated at most every 8 s while the peer does not answer. The fields `archive_paths` and,
in `archive-ranges.json`, `peer_paths`.

**Not covered.** A new machine on which the earlier archive is not mounted does not learn it, and nor does one whose peers all run 2c04144.
In an event log, the read from `oldest` then fails. Entry 1620 has that fix and the open cases.

**Tests.** `TestNewDiskWithANewArchiveLearnsTheEarlierOneFromItsPeers` fails without the fix.
`TestPathOfAPeerIsImportedOnceAndOnlyWithOpsOfThisLog` has the limits. Both original cases pass.
