# 147: The promise check on eb5b9de

The runs of [entry 145](145-repeated-promise-check.md), repeated after the change of [entry 146](../bugs/146-start-of-a-subscription.md),
found no violation. That change fixes both omissions of entry 145, but brings three regressions to subscriptions from the oldest
change. One is a silent omission.

## One machine

`-clients 16 -rate 4000 -duration 4m`, each on its own 8-core virtual machine.

| Seed | Replicas | Faults | Rollbacks | Acknowledged | Unknown | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 501 | 3 | 91 | 12 | 882,084 | 37,757 | No violation |
| 502 | 5, TLS | 63 | 8 | 836,145 | 43,479 | No violation |

## Separate machines

One run of 230 s: 3 replicas with TLS and 4 GiB of `retention_bytes`, 10 gateways, 12 load machines, and 100,000 `on_sale`
requests/s from 60,000 TCP clients beside `test/promises -cluster`. The watermark was deleted after each power loss. The virtual
machines' speeds differ by up to a factor of 2.

| Fault | Stall |
| --- | --- |
| Power loss on the primary, down for 4 s | 291 ms |
| Primary cut off from the backups for 4 s | 281 ms |
| Power loss on all replicas, restarted after 3 s | 6.3 s |
| Power loss on a backup, down for 16 s | 54 ms |
| Primary cut off from every machine for 8 s | 295 ms |
| Power loss on the primary, down for 10 s | 287 ms |

- `test/promises` found no violation in 421,274 acknowledged requests, 58,808 reads, 1,076,413 changes and 36 snapshots,
  also with the outage given by `-outage`.
- `packlog bench` passed its five checks on 23.1 million requests, none with an unknown outcome. It dropped 224,265 unsent
  after the total outage.
- `packlog tail` ran 10 times under that load, 6 of them after the feed had wrapped. All delivered changes; the lines were only counted.

| Start of `packlog tail` | Runs | First line after | Exit status |
| --- | --- | --- | --- |
| Before the feed wrapped; one run spans the total outage | 4 | 0.1 to 0.3 s | 0 |
| One replica is down and refuses connections | 2 | 0.1 s | 0 |
| One replica is cut off | 2 | 2.0 and 6.3 s | 0 |
| 3 to 4 s after a replica restarted | 2 | 0.1 s | 2, after 2.3 and 0.2 million lines |

Status 2 is the documented error. Both runs began at an older op than the other replicas had, so probably on the restarted
replica, which overwrote those changes while it caught up.

## Defects in subscriptions from the oldest change

Mock replicas, one run per case and commit. All cases but the second use `StopsAtEnd`.

| | Case | eb5b9de | cbc20c7 |
| --- | --- | --- | --- |
| 1 | The primary misses one poll, and the backup is at op 0. | **0 of 2,610 changes, `io.EOF`** | All |
| 2 | The oldest op advances every 1.5 s, and a backup's status calls time out. | No change; `ErrOffsetNotRetained` after 33 s and 15 refused streams | First batch after 2 s |
| 3 | A stalled backup has the oldest change and answers at once. Another replica is down. | No change; `ErrOffsetNotRetained` after `Timeout` | All |
| 4 | The primary misses one poll, and the backup has ops 1 and 2 of 5. | **2,078 of 2,610 changes, `io.EOF`** | The same |

- Cases 1 and 4: `resolveOldest` skips its second poll if the start is op 1, so `endOp` is the backup's. Entry 146 says that
  a replica must miss two polls. The documented condition, a reachable primary, covers these only if one missed poll counts as unreachable.
- Case 2: each of the two polls waits 1 s for the unreachable replica, and the second can only lower the start. So the op is 2 s
  old when the stream is requested, in every attempt. A wrapped feed deletes a 32 MiB file about every 1.6 s at 100,000
  requests/s, and twice as often at 200,000. This probably explains the 6.3 s above: that run delivered only after the partition had ended.
- Case 3: the second poll marks the backup as stalled, and `getCandidates` never returns it. Entry 146 names only a slow first block.

Reading the code found no new way to hang.

## Not checked

- These cases on real replicas, a partition longer than `Timeout`, and the completeness of the output of `packlog tail`.
- Wrong clocks, moves between real machines, and `go test ./test/promises -scenarios`.
- Lost or faulty single writes, other than by power loss.
