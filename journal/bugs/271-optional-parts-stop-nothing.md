# 271: The feed, a replay and the archive stop nothing

Each row's test was seen to fail on the code of 2924e55.

| Fault | 2924e55 | Now | Test |
| --- | --- | --- | --- |
| A replay exceeds `RLIMIT_AS` | A panic in the HTTP handler leaked the mappings, and the replica's next one crashed it | The replay is refused. Mappings leave 8 GiB to the Go heap, and the snapshot buffers are reserved at the start. | `TestReplayWithoutAddressSpaceStopsNoReplica` |
| The state exceeds it, or a port is in use | Failed after it had written the directory | An error before that | `TestReplicaWithout...DoesNotChangeItsDirectory` |
| A stalled archive mount | `Close` and the feed's status blocked | Calls are abandoned after 30 s, or 1 s at a stop | `TestStalledArchive...` |
| An archive that keeps failing | The log filled every replica's disk | At 80% of the disk it is recycled, and `status` names the gap | `TestFailingArchiveLeavesAReportedGapInsteadOfAFullDisk` |
| An I/O error in the recorded changes | The replica exited, or did not start | The unsynced pages are written to a new file | `TestFailingChangeFilesStopNeitherTheStartNorCheckpoints` |
| A full copy-on-write file system | The start needed a write before it freed anything | It deletes the segments beyond the retention and tries again | `TestStartOnAFullCopyOnWriteDiskAppliesALowerRetention`, on a model of btrfs |

## Options

| Option | Verdict |
| --- | --- |
| Reserve address space by the configured limits, and grow at a raise | A logged raise could then fail on all replicas at once, in the middle of a sale, and again at each replay. The ceilings also decide results, so they cannot differ between machines. Not built: a state still takes 161 GiB, and its snapshot buffers 33. |
| A stalled archive counts as empty | A consumer would be told that its offset is lost, or would start after the archived ops. It gets 503 instead, and `oldest_op` is 1 until the first listing. |
| Keep every unarchived op | Replicas usually share the mount, so it stopped the sale. The state is complete on the replicas, and a new backup closes the gap. |

The report of a gap lasts until the replica restarts. `verify` and `restore` find the gap afterwards.
