# 149: The promise check on ca69102

The runs of [entry 148](148-release-promise-check.md), repeated after the fixes of its three defects, found no violation, and all three
are fixed. Mock replicas show one regression, an unnecessary error, and one silent omission that 8180de2 has too.

## One machine

`-clients 16 -rate 4000 -duration 4m`, each on its own 8-core virtual machine. The tests of `./client`, with the cases of entry 148,
then passed with the race detector.

| Seed | Replicas | Faults | Rollbacks | Acknowledged | Unknown | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 701 | 3, TLS | 90 | 13 | 884,167 | 39,034 | No violation |
| 702 | 6 | 83 | 9 | 863,519 | 41,403 | No violation |

## Separate machines

One run with the layout of entry 148, but for 215 s instead of 230 and with 8 gateways instead of 10: 3 replicas with TLS, and 100,000
`on_sale` requests/s beside `test/promises -cluster`. The watermark was deleted after each power loss. The virtual machines' speeds
differ by up to a factor of 2.

| Fault | Stall |
| --- | --- |
| Power loss on the primary, down for 4 s | 302 ms |
| Primary cut off from the backups for 4 s | 295 ms |
| Power loss on all replicas, restarted after 3 s | 4.8 s |
| Power loss on a backup, down for 12 s | At most 117 ms |
| Primary cut off from every machine for 15 s | 291 ms |
| A backup cut off from `packlog tail` for 15 s | Under 99 ms |
| Power loss on the primary, down for 5 s | 373 ms |

- `test/promises` found no violation in 399,015 acknowledged requests, 53,789 reads, 1,018,573 changes and 39 snapshots,
  also with the outage given by `-outage`.
- `packlog bench` passed its five checks on 21.7 million requests, none with an unknown outcome. It dropped 130,629 unsent
  after the total outage.
- `packlog tail` ran 7 times. The 4 runs during the two partitions of 15 s printed their first line after 2.1 to 2.3 s, at least 6 s
  before the partition ended. One of them exited with status 2, the documented error, after 0.4 million lines, as in entry 148.
  Another run began while all replicas were down, and exited with status 1. The other 5 exited with status 0.

## Subscriptions

Mock replicas, `StartOldest` and `StopsAtEnd`, one run per case and commit.

| | Case | ca69102 | 8180de2 |
| --- | --- | --- | --- |
| | Case 1 of entry 148 | All changes | 1,044 of 2,088, `io.EOF` |
| | Case 2 of entry 148 | The context's error | 1,044 of 2,610, `io.EOF` |
| | Case 3 of entry 148 | An error after 6 s, with a `Timeout` of 3 s | See entry 148 |
| 1 | The primary's op 1 ages out before the first stream. A backup with ops 4 and 5 is down after its first status call. The other two have ops 2 to 5. | **No change; `ErrOffsetNotRetained` after `Timeout`** | All changes after 1.1 s |
| 2 | The primary has ops 2 to 5, but reports op 0 in its second status call. The backup reports op 1, then has only ops 4 and 5. | **1,044 of 2,088, `io.EOF`** | The same |
| 3 | As case 1, but the backup only stops answering status calls, and still answers stream requests with 410. | No change; `ErrOffsetNotRetained` after 1 s | The same |

- Cases 1 and 3: `advanceExpiredStart` needs an answer from every replica in `startStatuses`, even from one whose oldest op is too late
  to matter. `docs/reference/change-feed.md` describes a wait only for the replica that has the oldest change. Nothing is omitted silently.
- Case 2: the second `resolveOldest` ignores a replica whose op is below its oldest op, although that replica reported op 5 before.
  By its code, a restarted replica reports at least its checkpoint's op, so it would have to retain nothing up to that op.

## Not checked

- These cases on real replicas, a partition longer than `Timeout`, and the completeness of the output of `packlog tail`.
- Wrong clocks, moves between real machines, and `go test ./test/promises -scenarios`.
- Lost or faulty single writes, other than by power loss.

## Repeated on f57cbd8

A smaller repetition after the fix of case 2 found no violation. Each setup ran once, on virtual machines whose speeds differ by up to a
factor of 2. `packlog tail`, 6 replicas and case 1 were not repeated.

- **One machine** with 8 cores, `-seed 801 -replicas 3 -tls -clients 16 -rate 4000 -duration 2m`: 49 faults, 8 rollbacks, 456,675
  acknowledged requests and 20,556 unknown. The tests of `./client` then passed with the race detector.
- **Separate machines:** 3 replicas with TLS and 4 cores each, 4 gateways, and 30,000 `on_sale` requests/s from 15,000 clients for 125 s
  beside `test/promises -cluster`. The watermark was deleted after each power loss. `packlog bench` passed its five checks on 3.95 million
  requests, none with an unknown outcome, and dropped 2,884 unsent after the total outage. `test/promises` checked 234,688 acknowledged
  requests, 35,129 reads, 600,937 changes and 25 snapshots, also with `-outage`.
- **Mock replicas:** case 2 now delivers no change and ends with `ErrOffsetNotRetained`. Case 3 still ends with that error instead of
  all changes, which `docs/reference/change-feed.md` now states. The three cases of entry 148 end as on ca69102.

| Fault | Stall |
| --- | --- |
| Power loss on the primary, down for 4 s | 300 ms |
| Primary cut off from every machine for 8 s | 158 ms |
| Power loss on a backup, down for 8 s | Under 70 ms |
| Power loss on all replicas, restarted after 3 s | 4.2 s |
