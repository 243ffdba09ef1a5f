# 143: The promise check on fba5df6

The runs of [entry 131](131-final-promise-check.md), repeated with other replica counts, found no violation. The documents
promise nothing new since then. Two defects were found beside the checks, and fba5df6 has both.

## Defect 1: a subscription from the oldest change can omit retained changes

The cases use `StartOldest` and `StopsAtEnd`, as `packlog tail` does, against mock replicas. The primary has all 2,610
changes of ops 1 to 5. Each case ends with `io.EOF`, not with an error.

| Primary | Backup | Changes received |
| --- | --- | --- |
| Healthy | Starts at op 4 | 2,610 |
| Answers one stream request with 503 | Starts at op 4 | 1,044 |
| Its first status call times out | Has installed a checkpoint at op 5 | 0 |
| Answers with 503, and its second status call times out | The same | 0 |

In the second row, `readUntilFailure` moves to a replica with a shorter history. In the last two, `getLowestOldestOp`
ignores a replica that missed one poll; that function came with 9700dfd. Reading the code found no way to hang.

## Defect 2: with TLS, throughput returns about 25 s after the cluster does

After the first power loss on all replicas, they were in a normal view 3.4 s later. Yet in the next 20 s the 60,000 clients
got under 5% of the offered rate, and all of it only 31 s after the power loss. The second one had the same shape.
The benchmark dropped 4.7 million requests unsent. Entry 131, without TLS, had a stall of 4.5 s.

The probable cause was not profiled: every client leaves a gateway that reports an outage, each reconnection is a full
handshake, and a gateway gives those a quarter of its cores. Load machines were at 100% CPU during the second outage,
so the generator may account for part of it.

## One machine

`-clients 16 -rate 4000 -duration 4m`, three clusters at once on 12 shared CPUs.

| Seed | Replicas | Faults | Rollbacks | Acknowledged | Unknown | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 201 | 3 | 66 | 11 | 764,137 | 49,693 | No violation |
| 202 | 4, TLS | 61 | 10 | 739,868 | 48,298 | No violation |
| 203 | 6 | 57 | 9 | 736,956 | 50,280 | No violation |

## Separate machines

One run on the virtual machines of [docs/guide/performance.md](../../docs/guide/performance.md#method): 5 replicas with TLS, 12 gateways and
12 load machines. `packlog bench` offered the `on_sale` traffic, without its pass criteria, at 100,000 requests/s from
60,000 TCP clients for 200 s, beside `test/promises -cluster`. The watermark was deleted after each power loss.

| Fault | Stall |
| --- | --- |
| Power loss on the primary | 303 ms |
| Power loss on the primary, and on a backup 0.6 s later; both down for 6 s | 285 and 293 ms |
| Primary cut off from the backups for 4 s, and later made the primary again | 278 ms |
| Power loss on all replicas, restarted after 3 s | 5.5 s, then defect 2 |
| Primary cut off from every machine for 4 s | 262 ms |
| Primary and a backup cut off from the other three | 277 ms |
| Power loss on all replicas during that partition, restarted after 4 s | 7.9 s, then defect 2 |

- `test/promises` found no violation in 352,447 acknowledged requests, 47,265 reads, 897,959 changes and 16 snapshots,
  also with both outages given by `-outage`.
- `packlog bench` passed its five checks on 15.3 million requests, none with an unknown outcome.

## The last assertion of `TestChangeFeedContinuesAcrossFailuresOfEveryReplica`

9700dfd let a replica's feed start anywhere up to the op after its checkpoint. That excluded nothing: in 24 of 24
observations the checkpoint was at the last op. The bound is now the start of the replica's log, which only an installed
checkpoint moves in this test; the two were equal in all 24. A planted defect that reports no change up to the replica's own
checkpoint passed the assertion of 9700dfd in 3 of 3 runs, and fails the new one in 3 of 3.

## Not checked

- `StopsAtEnd` under faults on a real cluster: `test/promises` does not use it.
- Wrong clocks, moves between real machines, and `go test ./test/promises -scenarios`.
- Lost or faulty single writes, which the storage changes since entry 131 concern, other than by power loss.
