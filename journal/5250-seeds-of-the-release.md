# 5250: The simulator's seeds before the release

Earlier builds ran about 45,000 new seeds, and a1996d0a began a series of 100,000. **That series did not pass whole.** All seeds below are of `ticketing-regions` or `ticketing-members`, unless they name another application.

| Seeds | Finding | Outcome |
| --- | --- | --- |
| `eventlog` 520022021 | A replica whose checkpoint was unreadable at its start crashed when a peer asked for a chunk of it. | Fixed |
| 520005355, `eventlog-regions` 520012796 | Keepalives left no instant at which 12 members had archived the last op. | The clients pause before that comparison. |
| 540022462 | **A repeated forced quorum dropped an op of a running replica.** That replica had begun the last fork, but had not announced it yet, so its later log was not compared. | Fixed |
| 540021323, 540025602 | The operator repeated a forced quorum while the inherited log was out of reach. That may lose ops, but the oracle has one log. | The operator now waits for every committed op. |
| 540011395, 540017285 | The [new recovery](5200-recovered-before-verified.md) waited for a voter that was too old to compare, and the operator followed that runbook only later. | It now does so after 15 s. The wait is a known issue. |
| 540012677 | The same, but the simulator's limit of bad disks refuses the erasure. | Still a timeout |
| 540022584 | A founder receives nothing, so it counts as fetching, and a repeated forced quorum does nothing. The operator stops only another process of that replica. | Still a timeout |
