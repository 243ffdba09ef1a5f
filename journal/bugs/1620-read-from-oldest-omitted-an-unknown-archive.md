# 1620: A read of an event log from `oldest` omitted an archive that no replica knew

**Found by** the model-run checks of entries 1272, 1304, 1501, 1504 and 1602. Each lost the path of an earlier archive in another way.
`status` was healthy, and `tail` exited with 0 without the first events.

**Cause.** The oldest readable op counted as the start of the log, whatever had become of the earlier ones.

**Fix.** One rule that needs no path. A replica of a log that keeps its events is *unconfirmed* until one of these holds. It then creates
`first-op-confirmed` in its data directory, and removes that file when `archive_directory` changes.

- It can replay from op 1, from the marker of a prune, or from the first op of a confirmed peer.
- Release 2c04144 was the last to open its data directory.
- It has no archive and has itself recycled its log, which only 2c04144 and `delete_unarchived_events` do.
- The operator has created the file, or has restored with `--no-archive`, with `--allow-missing-events` or into a cluster without an archive.

A subscription from `oldest` that would start after op 1 needs one confirmed replica. To a client of an earlier release, an unconfirmed
replica without a confirmed peer reports the first op of its history, so that the read fails.
`restore` and `tail --archive` need op 1 or a prune (entry 1501).

| Option | Verdict |
| --- | --- |
| Check at every read, without the file | Each deletion of old archive files by hand, which the guide allows, would fail the reads. |
| Fail if any replica is unconfirmed | One new machine with its own archive would fail the reads of a pruned log. |
| Refuse a restore at any gap | The documented restore from the archive of one replica failed. A read fails at a gap anyway. |
| Confirm only in the periodic maintenance | A deletion of old files right after a read from op 1 left every replica unconfirmed. |
| Ask each peer once | A replaced disk stayed unconfirmed if its peers confirmed just after that call. |
| A setting with the first op | 2c04144 refuses unknown keys, so it could not be set before the upgrade. |

**Cost.** An archive that 2c04144 pruned or began late equals one that it moved, so its restore needs the flag. A log whose first
events were deleted by hand or by 2c04144 needs the file again if no confirmed peer answers a replaced disk or a moved archive. The fields
`is_first_op_unconfirmed`, `confirmed_first_op` and `unconfirmed_first_op`.

**Open.**

- Only 2c04144 has used the earlier archive (`TestKnownBugFeedOmitsAnArchiveThatOnlyAnEarlierReleaseUsed`). The failed attempt omitted the
  second condition. That read then failed, but so did those of every log that 2c04144 had pruned, since its prune leaves no marker.
- `archive_directory` is removed before or at the upgrade (`TestKnownBugRemovedArchiveSettingIsAcceptedWithoutARecord`). Without the second
  and third conditions the read fails, as it should. But 2c04144 stores nothing about its archive in the data directory, so the read then also fails
  for every log that it has recycled with the default settings. No check can tell the two apart.
- Ticketing and `delete_unarchived_events` recycle unarchived ops by design, so a late first op is no evidence there
  (`TestKnownBugLogThatMayRecycleItsOpsOmitsAnUnknownArchive`). New disks with a new archive equal those of a log that never had one.

**Tests.** `TestReadFromOldestFailsWithoutAnEarlierArchiveThatNoReplicaKnows` and `TestUpgradedEventLogServesTheRestOfAPrunedArchive` run
real processes. `TestStreamFromOldestFailsUntilTheEarlierOpsAreGivenUp` and the other tests of its file have the conditions.
