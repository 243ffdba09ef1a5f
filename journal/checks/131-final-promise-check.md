# 131: The final promise check

Commit 3313454 has no violation, on one machine or on separate ones. A rehearsal on be0648e found one defect, which
d948052 fixes. [Entry 100](../100-promise-checker.md) describes the checker.

## What the check lacked

| New promise | Faults | Check |
| --- | --- | --- |
| A replica may move to another machine and back | `move_and_return`, `move_repeatedly`, `return_witness`. Each machine keeps its directory and watermark. | `durability`, `majority` |
| Nothing uncommitted reaches a client, a lookup or the feed | `reinstate_primary`, which fails without a rollback and then makes that replica answer; `kill_during_rollback` | `results`, `reads`, `replica_logs`; the new `feed_commit`; snapshots from single replicas too |
| A wrong clock on a minority does not move logged time | Only on separate machines | The new `logged_time`, within 1 s |
| A primary that no gateway reaches hands over | `unreachable_primary` | `progress` |

The old checks could not see a change that is published before its commit and commits later, so `feed_commit` compares
arrival times with the outages. The old faults cause rollbacks only by chance: 3 in 8 partitions and pauses of the primary.

Four defects were planted in a copy of the source, one at a time, and each failed its first run.

| Planted defect | Failed checks |
| --- | --- |
| Results are sent before the commit | `majority`, `durability`, `reads` |
| Changes are published before the commit | `feed_commit` alone |
| A replica with a watermark ignores its later generation | `replica_logs`, `results`, `single_owner` and others |
| No handover | `progress` |

## The defect: a lock that outlived its process

Seeds 101 to 103 of the rehearsal failed in `crash_loop`; seed 104 passed. A replica that started right after its
predecessor had been killed and reaped exited with `watermark ... is locked by another process`. No answer was wrong.

Only the mapping held the `flock`, and the kernel may free an address space after `waitpid` returns. A first
reproduction found nothing in 168 kills. With more threads and processes younger than 100 ms, the lock outlived `waitpid`
in 226 of 630 kills, by up to 183 ms. With the lock on a descriptor of its own, it did so in 0 of 606. What keeps the
address space was not identified. The runs below repeat the rehearsal's seeds and flags.

## One machine

`-clients 16 -rate 4000 -duration 4m`, four clusters at once on 16 shared CPUs.

| Seed | Replicas | Faults | Of these, moves | Rollbacks | Acknowledged | Unknown | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 3 | 91 | 10 | 11 | 875,288 | 40,958 | No violation |
| 102 | 3, TLS | 86 | 10 | 13 | 879,204 | 40,969 | No violation |
| 103 | 5, TLS | 79 | 9 | 13 | 859,361 | 43,541 | No violation |
| 104 | 5 | 82 | 10 | 9 | 872,984 | 41,651 | No violation |

Each configuration also passed `-faults unreachable_primary,gateway_cannot_send,unreachable_primary`, and
`go test ./test/promises -scenarios` passed as root.

## Separate machines

The virtual machines of [docs/guide/performance.md](../../docs/guide/performance.md#method): 3 replicas with 5 GiB of retention, 12 gateways
and 12 load machines, without TLS. `packlog bench` offered the `on_sale` traffic at 100,000 requests/s from 60,000 TCP
clients for 350 s. `test/promises -cluster -snapshot-interval 15s` ran beside it for 290 s, through all faults but the last.
A power loss discards unsynced writes, and the watermark is deleted before the restart. It was one run.

| Fault | Stall | Rollback |
| --- | --- | --- |
| Power loss on the primary, twice | 322, 305 ms | |
| Power loss on a backup | under 80 ms | |
| Primary cut off from the backups for 4 s, and later made the primary again | 262 ms | Yes, over 15,096 ops |
| Primary cut off from every machine for 4 s | 280 ms | Yes, over 254 ops |
| All replicas cut off from each other for 4 s | 4.3 s | |
| Power loss on all replicas, restarted after 3 s | 4.5 s | |
| A backup's clock one hour slow, then power loss on the primary for 8 s | 341 ms; 118 ms after its restart | |
| That clock still slow, and the other backup cut off for 5 s | under 80 ms | |
| The primary's clock one hour fast, and a backup cut off for 4 s | under 80 ms | |
| All standalone gateways cut off from the primary for 10 s | 2.5 s; it handed over | |

- `test/promises` found no violation in 499,457 acknowledged requests, 41,555 reads, 1.3 million changes and 18 snapshots.
  With the two outages given by `-outage`, `majority` and `feed_commit` passed too. Its subscription never ended.
- `packlog bench` passed its five checks on 35 million requests, none with an unknown outcome. The highest RSS of a
  replica was 1,957 MiB.

### Fan-out

`workloads/on_sale.json` once, without faults or consumers: UDP, 24 gateways, 24 load machines, `replication = "auto"`.

| Acknowledged/s | p50 | p99 | Worst one-second p99 | Generator lag p99 | Busiest replica's CPU per request |
| --- | --- | --- | --- | --- | --- |
| 399,720 of 400,000 | 28.4 ms | 87.7 ms | 121 ms | 18.0 ms | 2.5 µs |

Every request was acknowledged and the five checks passed. There was no view change and no repaired prepare. The backups
requested a copy 225 and 80 times in 20,988 prepares. The file's two latency criteria, 5 and 20 ms, failed.
This p99 is above the 36 to 64 ms that deployment.md lists for UDP with 24 or 48 gateways. No null server and no earlier commit
ran on these machines, so the run does not say whether the machines or the code differ.

## Not checked

- The feed under power loss above 100,000 requests/s ([entry 105](105-release-checks.md)).
- Real power loss or wrong clocks with TLS or with more than 3 replicas, and a move between real machines.
- The documented exception for a replica that restarts with a slow clock.
- A primary that only embedded gateways reach. Their packs count, so by the documented rule it does not hand over while
  they have clients. Both handover tests therefore used only standalone gateways.
