# 5250: The simulator's seeds before the release

Earlier builds ran about 45,000 new seeds, and a1996d0a began a series of 100,000. **13 of those failed.** After the changes below, 9 of them pass; the series was not repeated. All seeds below are of `ticketing-regions` or `ticketing-members`, unless they name another application.

| Seeds | Finding | Outcome |
| --- | --- | --- |
| `eventlog` 520022021 | A replica whose checkpoint was unreadable at its start crashed when a peer asked for a chunk of it. | Fixed |
| 520005355, `eventlog-regions` 520012796 | Keepalives left no instant at which 12 members had archived the last op. | The clients pause before that comparison. |
| 540022462 | **A repeated forced quorum dropped an op of a running replica.** That replica had begun the last fork, but had not announced it yet, so its later log was not compared. | Fixed |
| 540021323, 540025602 | The operator repeated a forced quorum while the inherited log was out of reach. That may lose ops, but the oracle has one log. | The operator now waits for every committed op. |
| 540011395, 540017285 | The [new recovery](../5200-recovered-before-verified.md) waited for a voter that was too old to compare, and the operator followed that runbook only later. | It now does so after 15 s. The wait is a known issue. |
| `ticketing` 540073108, 540073341, 540075679 | **A watermark from an earlier history vouched for an old copy of a disk.** The replica was in generation 0 both there and in the later fork, and returned to the machine that still had it. | Fixed: the watermark names its fork. |
| `ticketing-diverging` 540062143 | A consumer's replay on one replica gave other results than the log records, and ended with that error. | Not traced |
| `ticketing-gateways` 540038860 | With a bare majority of six voters, two stayed in the view change, and one request was pending. | Not traced |
| 540012677 | The same, but the simulator's limit of bad disks refuses the erasure. | Still a timeout |
| 540022584 | A founder receives nothing, so it counts as fetching, and a repeated forced quorum does nothing. The operator stops only another process of that replica. | Still a timeout |

An independent review found that the operator's wait is less strict than before: it also suppresses the calls that the product must refuse, such as that of 540022462.
Only scripted tests now cover that refusal. The wait should apply only to ops that no reachable replica holds.

The model of generations passed `5,4,2` on a1996d0a.

## The promise check

| Commit | Result |
| --- | --- |
| a1996d0a | 15 of 16 runs passed. In the other, a repeated idempotency key from version 0.4 returned no offset after an upgrade, a prune and a fork. |
| 73bd6256 | The same, with other seeds and 2,141,126 acknowledged requests |
| 3bc32a15, which fixes that | The failing line passed with both seeds and a third. The other 15 were not repeated. |

The offset was omitted because the check for a restore by version 0.3 did not look before the fork.
