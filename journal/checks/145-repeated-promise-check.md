# 145: The promise check on cbc20c7

The runs of [entry 143](143-final-promise-check.md), repeated after the fixes of its two defects, found no violation.
Throughput now returns 6 to 7 s after a power loss on all replicas, instead of 31 s. A subscription from the oldest change
can still omit retained changes in two narrower cases.

## One machine

`-clients 16 -rate 4000 -duration 4m`, three clusters at once on 24 shared CPUs.

| Seed | Replicas | Faults | Rollbacks | Acknowledged | Unknown | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 401 | 3, TLS | 86 | 10 | 883,180 | 43,113 | No violation |
| 402 | 4 | 88 | 12 | 877,276 | 41,115 | No violation |
| 403 | 5, TLS | 78 | 10 | 863,574 | 43,871 | No violation |

## Separate machines

One run with the setup and the faults of entry 143, for 230 s instead of 200: 5 replicas with TLS, 12 gateways, 12 load
machines, and 100,000 requests/s from 60,000 TCP clients beside `test/promises -cluster`. The watermark was deleted after each
power loss. The virtual machines were new ones, and their speeds differ by a factor of 2.

| Fault | Stall |
| --- | --- |
| Power loss on the primary | 310 ms |
| Power loss on the primary, and on its successor 0.7 s later; both down for 6 s | 274 and 258 ms |
| Primary cut off from the backups for 4 s | 280 ms |
| Power loss on all replicas, restarted after 3 s | 6.0 s |
| Primary cut off from every machine for 4 s | 275 ms |
| Primary and a backup cut off from the other three | 279 ms |
| Power loss on all replicas during that partition, restarted after 4 s | 6.8 s |

- After both total outages, every second from the end of the stall had at least the offered rate, until the backlog was gone
  17 s after the power loss. The benchmark dropped 426,171 requests unsent; in entry 143 it dropped 4.7 million.
- `test/promises` found no violation in 412,852 acknowledged requests, 55,160 reads, 1,053,029 changes and 38 snapshots,
  also with both outages given by `-outage`.
- `packlog bench` passed its five checks on 22.9 million requests, none with an unknown outcome.
- Afterwards `packlog tail` exited with status 0 from `oldest` (20.4 million lines in 12 s), `snapshot` (1.1 million in 2 s)
  and `latest` (none). Its lines were only counted.

## Defects in subscriptions from the oldest change

The cases use `StartOldest` and `StopsAtEnd` against mock replicas, one run each. Ops 1 to 5 have 2,610 changes.

| Case | Received | End | Cause |
| --- | --- | --- | --- |
| The primary has all ops. A backup reports op 1 as its oldest, then installs a checkpoint at op 3 before the stream request. | 1,044 | `io.EOF` | The request says `from=oldest`, and the first block is not compared with the longest reported history. |
| The backup has no changes. The primary answers stream requests with 503, restarts, and reports op 0 in one poll. | 0 | `io.EOF` | `pollReplicas` replaces its `oldestOp` with `noChanges`, so `isAtEnd` holds although `endOp` is 5. |
| A stalled backup has the longest history, and needs 1.5 s for its first block. | 0 | Error after `Timeout` | Every poll cancels the stream of a stalled replica, yet it is the only candidate. |

The first two are silent omissions. The third never ends if the mock sends the response header at once, since each attempt
then counts as served. By its code, a real replica sends no header before a replay's first block.

## Not checked

- These three cases on real replicas, and `StopsAtEnd` during faults on a real cluster.
- Wrong clocks, moves between real machines, and `go test ./test/promises -scenarios`.
- Lost or faulty single writes, other than by power loss.
