# 148: The promise check on 8180de2

The runs of [entry 147](147-last-promise-check.md), repeated after the last change of [entry 146](../bugs/146-start-of-a-subscription.md),
found no violation. The four defects of entry 147 are fixed. Mock replicas show two other silent omissions and one wait without a
timeout. None is a regression: 3fb26de has all three.

## One machine

`-clients 16 -rate 4000 -duration 4m`, each on its own 8-core virtual machine. The tests of `./client` then passed with the race detector.

| Seed | Replicas | Faults | Rollbacks | Acknowledged | Unknown | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 601 | 3 | 87 | 12 | 889,011 | 38,243 | No violation |
| 602 | 4, TLS | 84 | 13 | 868,267 | 40,369 | No violation |

## Separate machines

One run of 230 s with the layout of entry 147: 3 replicas with TLS, and 100,000 `on_sale` requests/s beside `test/promises -cluster`.
The watermark was deleted after each power loss. The virtual machines' speeds differ by up to a factor of 2.

| Fault | Stall |
| --- | --- |
| Power loss on the primary, down for 4 s | 311 ms |
| Primary cut off from the backups for 4 s | 292 ms |
| Power loss on all replicas, restarted after 3 s | 5.7 s |
| Power loss on a backup, down for 12 s | 55 ms |
| Primary cut off from every machine for 15 s | 297 ms |
| A backup cut off from `packlog tail` for 15 s | Under 56 ms |
| Power loss on the primary, down for 5 s | 496 ms |

- `test/promises` found no violation in 404,144 acknowledged requests, 42,258 reads, 1,031,301 changes and 33 snapshots,
  also with the outage given by `-outage`.
- `packlog bench` passed its five checks on 23.2 million requests, none with an unknown outcome. It dropped 151,199 unsent
  after the total outage.
- `packlog tail` ran 3 times before the feed wrapped, and 4 times after it, during the two partitions of 15 s. Those 4 printed their
  first line after 2.1 to 2.3 s, at least 6 s before the partition ended.
- One of the 4 exited with status 2, the documented error, after 0.4 million lines. Its replica ended the stream 0.4 s after the first line,
  because the next op was no longer retained. The other 6 runs exited with status 0.

## Defects in subscriptions

Mock replicas, `StopsAtEnd`, a `Timeout` of 3 s, one run per case and commit. The results are the same on 8180de2 and 3fb26de.

| | Case | Result |
| --- | --- | --- |
| 1 | The primary has ops 2 to 5, misses the first status call and answers the second. The backup reports op 1, then installs a checkpoint and has ops 4 and 5. | **1,044 of 2,088 changes, `io.EOF`** |
| 2 | The context of `Subscribe` expires after 0.5 s. The primary answers in 0.7 s, and the backup has ops 1 and 2 of 5. | **1,044 of 2,610 changes, `io.EOF`** |
| 3 | The primary reports op 5 and fails. The backup stays at op 2, as without a majority. | 1,044 of 2,610 changes, then no error in 15 s |

- Case 1: `advanceExpiredStart` calls only the replicas that answered the latest poll, and the second call of `Subscribe` is not a poll.
  So one missed poll excludes a replica, where entry 146 says two. Without the missed call 8180de2 delivers everything, and 3fb26de does not.
- Case 2: `Subscribe` counts calls that its context cancelled as missed, and succeeds. It should return the context's error.
- Case 3: the backup counts as stalled for one poll only, because the highest op comes from the previous poll and not from `endOp`.
  Its open stream then counts as service, so `Timeout` never applies. The context of `Receive` still does.

## Not checked

- These cases on real replicas, a partition longer than `Timeout`, and the completeness of the output of `packlog tail`.
- Wrong clocks, moves between real machines, and `go test ./test/promises -scenarios`.
- Lost or faulty single writes, other than by power loss.
