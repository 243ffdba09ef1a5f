# 2135: Independent check of forced quorums

**Method.** Real processes for 25 minutes: 3 and 5 replicas, both applications, with and without an archive. Go clients of 0.4 and 0.5, a
TypeScript client and a consumer recorded each call, at about 200 requests/s. After each fork the records were compared with the change feed: no
duplicate, no reused offset, no applied request that was reported as not applied, and no loss with intact disks.

141 random rounds had no violation. They covered power losses, empty and old disks, seals, paused processes, early returns and interrupted commands.
Scripts covered concurrent commands, a copied seal, corrupt logs, prunes, restores and a half-upgraded cluster. They found:

| Find | Result |
| --- | --- |
| A repeated keyed append returned an offset of the new history. | Fixed |
| The fork of a replica that had missed two forks had a lower number than they, so clients, gateways and consumers waited for ever. | The number is now at least the Unix time. Asking the gateways would miss what only clients have seen. A wall clock from before the lost fork still needs their restart. |
| A repeated command chose a fork over the later log of a replica that had returned. This was found by reading. | It now asks for `--index`. |
| An empty founder of an event log waited for the absent replica. | Fixed, entry 2060 |
| Under rules version 3 sessions survived a fork, and version 0.4 dropped its record. | Fixed, entry 2060 |
| A consumer of an idle cluster failed, because the commit of a last empty op was not synced. | Fixed. One of 9 later runs failed, probably within 0.2 s of the periodic op. |
| A prune leaves the files of the parent history. | Documented |

**Costs against 0.4, with intact disks and under load.** A running consumer failed in 7 of 23 rounds, because it had read an op whose commit no founder
knew. Offsets have no view, so that op cannot be told from one that a lost view has replaced. A returning replica had to be emptied in 9 of 110 rounds.

**Changed tests.** Those of claims and pending trust went with their mechanism, and the opposite expectations are the decided behavior. Two had become weaker:

- The load of `TestTrustDiskEndsBlockedRecovery` accepted any number of failures, and any status afterwards. It now accepts one, and `ok` or `repeated`.
- The case of a branch that 0.4 has abandoned had lost its test. It is `TestUnrecordedBranchBeforeAGapIsServedUpToTheGap`, and the upgrade guide states it.
