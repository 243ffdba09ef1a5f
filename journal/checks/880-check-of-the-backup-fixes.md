# 880: A check of the fixes of backups and archives

A model that did not write entries 530 to 554 read their change and tried to break it on real processes. Entries 881 to
886 have the bugs.

**Tried without a find.** An event log that mixed 2c04144 with this build, with a replaced disk, keyed appends, and the
backups, `verify` and `tail --archive` of both builds; 20 simultaneous graceful stops; a restore of the last machine
after the others had started; one surviving archive with a truncated newest file; the loss of a restored cluster at its
first archive files.

**New test.** `TestAcknowledgedDataSurvivesItsLifecycle` runs three histories of tickets and of an event log under load.
Each has a restart, a crash, a replaced disk and failing archives in a seeded order, and all but the second a backup and
a prune. They end with a graceful stop, a kill of all replicas, and a kill that leaves one archive. It then finds every
acknowledged sale and event; a kill follows the archiving of the last one. It found entry 885. It takes about 50 s on 4
busy cores, and `-lifecycle-seed` selects other orders.

**Changed tests.** `createRestoreOptions` and the writer of the format fixtures add a second replica's end marker, and
`listFiles` uses `ListHistories`. No limit, timing, workload, seed or expectation changed, so all are as strict as
before.

**Not changed.** The rehearsal of a restore that writes to the real archive makes `tail --archive` fail at the restored
op, with the offset at which to continue; the guide now says to give it its own. `restore --history` accepts that
history's cluster ID, which no archive records. It also needs the history's first checkpoint, which a replica can
archive after its first ops.
