# 1722: Independent checks of the fixes after cbc30a0d

Each check was model-run, on real processes, by a run that had not written the fix.

| Entries | Runs | Result |
| --- | --- | --- |
| 1303, 1363, 1506, 1640, 1641 | 147 kills and stops under load with 4.46 million events, mixed builds, a full disk, deleted files | Found 1642 and 1643 |
| 1680 | 6 rounds of kills and trusts; not known to reach the changed branch | No find |
| 1681 | Restarts under `setarch --uname-2.6`; no old kernel | No find. The heap and the write buffers still use huge pages. |
| 1580, 1420 | 30 stop points with changed results, 12 restores from a live archive, 4 forks | Found 1721 |
| 1482, 1660 | 112 retries, 11 keyed appends | No find |
| 1720 | 9 divergences; not known to reach the repetition | No find |
| 1620 and the restores after it | About 25 sequences of prunes, restores, moves and upgrades | Found that each peer was asked only once |
| 1642, 1643, 1721, the polling of peers | The first cases, 174 stops under load, full ext4 and XFS disks; no new scenario. 1644 was only read. | Found 1723 |

At f71b413f, seeds 9100000 to 9199999 passed: 70,000 for ticketing and 30,000 for the event log.

**Changed tests.** The checks judged each existing test that these fixes changed to be as strict or stricter.
`TestRestoreRefusesArchivedOpsWithOtherResults` can pass without the fix of 1580; the two other tests of that entry cannot.

**Leads that were not traced.**

- After a restore or a prune by 2c04144, an upgrade and the replacement of every disk, `tail` exited with 2, "op 1 is not retained", in 2 of 9 runs.
  It did so in 1 of 6 runs of cbc30a0d, where it passed 2 s later.
- `restore` accepts an archive that lacks the first file of a later history. Reads then fail, with a message about an earlier directory.
- `set-capacity` that shrinks a section and grows it again seems to return its blocked seats as free.
- A corrupt old record stayed in `status` after both peers were replaced.

**Promise check of f71b413f.** 14 runs with 3 to 6 replicas and 820,197 acknowledged requests, under process, network and disk faults, had no
violation. They covered the core, the event log, the feed and some ticketing rules, but not clocks, backups, upgrades, imports or security.
