# 2301: Backups execute before the commit

**Problem.** A result waits for a majority's digest, and backups executed only after they had heard of the commit. That second round trip raised the
median of `delayed_replicas` from 8.9 ms in version 0.3 to 13.7, and cost 5 to 11 ms between machines.

**Decision.** A backup executes the prepares of its view as they arrive. Every message has the op, checksum and digest of its last uncommitted one.

- Usually execution ends before the sync, so `prepare_ok` carries the report. Otherwise a heartbeat follows. Neither waits for the other.
- Such a report can only confirm results. The committed report of each heartbeat remains, detects mismatches, and replaces a lost one.
- The primary also compares it with its own uncommitted digests. Otherwise a report of op 7 would confirm op 5 only after the commit of 7.
- Backups start at rules version 4, so nothing changes during an upgrade.
- Reads, changes and checkpoints needed no new rule: those of the primary apply. A read runs on the executed state, and its answer waits for that op's agreement.
- The primary had assumed that its log keeps an executed prepare within one view. A backup checks its log instead, and is told when that prepare leaves memory.

Executing only synced prepares would make a rollback rarer, but adds the two durations. It was not built.

**Gain.** Three alternating runs on a dedicated machine with 32 cores, in ms, with phases of 2 to 4 s. No run had a violation.

| | Before | After |
| --- | --- | --- |
| `delayed_replicas`, p50 | 15.8, 15.3, 15.3 | 10.6, 10.5, 10.4 |
| Its p99 | 18.3, 17.7, 17.7 | 13.0, 12.7, 12.8 |
| `trickle`, p50 | 1.67, 1.37, 1.25 | 1.25, 1.15, 1.14 |
| `on_sale`, mean of the stage `sync` | 5.80, 1.87, 1.72 | 1.31, 0.97, 1.13 |
| Its p99 | 83, 44, 11 | 52, 15, 40 |

The host took 3 to 54 CPU-seconds per run, and the generator lagged in four of `on_sale`'s six, so its p99 shows nothing. `delayed_replicas` still misses its
p50 of 10 ms. Of its mean, 1.1 ms is the wait for a pack, which `getLinkInterval` spaces by the link's delay.

**Rollbacks.** A replica answers a view change only once its whole log is synced, and executes nothing uncommitted after it has left the view. So a view's quorum
has nothing to undo of the previous view; the simulator checks that at the start of each view. `TestQuorumsOfRepeatedViewChangesServeWithoutARollback` cuts off 12 primaries in turn,
each after one backup has executed a prepare that the others lack. Times are simulated.

| Replicas | The next primary has the prepare | It lacks the prepare | Rollbacks of that backup |
| --- | --- | --- | --- |
| 3 | 100 to 120 ms | 1,140 ms | 0 |
| 3, without speculation | 100 to 120 ms | 1,140 ms | 0 |
| 5 | 80 to 300 ms in both cases | | 6, outside the quorum |
| 5, without speculation | 80 to 1,140 ms in both cases | | 0 |

The 1,140 ms are a view change that times out. The test drops repair responses until the view changes, which is the likely cause; it was not traced.

**Cost.** A backup outside the quorum may replay its log. `trust-state` refuses a state with an uncommitted op, which a former backup can now have too.

## A direct report to the gateways

A gateway could count the replicas' reports itself, and save one crossing. An exhaustive model has 3 replicas, one op, one view change, a restart of the
primary, and one lost disk per replica, with a recovery in single steps.

| Rule | Result |
| --- | --- |
| Any majority of reports | The loss of [entry 006](006-pack-fan-out.md) |
| A backup also refuses the prepares of a recovered primary, as it does today | Loss: the primary restarts without the op. Backup 1 reports it, loses its disk, and recovers from both peers. The delayed prepare reaches backup 2, which reports it. The other two start a view. |
| The gateway also requires that the reports agree on their senders' recovery generations | No loss in 16,539 states |

The model omits five replicas, fenced processes and forks. The report is not built: the primary would have to send uncommitted results, and every gateway would become a part of the commit rule.
