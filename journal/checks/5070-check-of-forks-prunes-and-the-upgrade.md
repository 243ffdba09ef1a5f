# 5070: A check of forks, prunes and the upgrade

[The last check](4170-check-of-the-promises.md) omitted these. `test/promises` now has eight scenarios for them, in both applications.
**No acknowledged request was lost beyond what a fork may lose, and no result was wrong.** Two commands had bugs.

| Promise | Check |
| --- | --- |
| A fork keeps what had reached a survivor, and all of the new history. With intact disks it loses nothing. | `durability` |
| `tail --lost` lists exactly the rest, or says that its list is incomplete | `lost_list` |
| Offsets and backups are valid up to the fork. Later offsets are refused, and the error names where to resume. | `replica_logs`, `restore` |
| Go clients and HTTP callers never return | `no_return` |
| A promotion pauses the sales first | `sale_pause` |
| A prune or the retention keeps every later change, and no read skips one. The rest restores. | `replica_logs`, `archive`, `restore` |
| The upgrade from 0.4 rolls and can be reverted, and the backup of 0.4 restores with the mixed archive | All |

The checker splits a record into one per history. It reads the abandoned changes from the replicas that still have them, and so replays the
lost requests on the model too. A paused sale rejects a request's marker, so with standbys each request first opens its sale.

## Bugs

- **`tail --lost` failed if a replica was restarting or the new history was changing its view.** Each replica restarts when it hears of the fork,
  just when the runbook says to run the command. It now retries until its timeout. By reading, it could also have ended its list early
  and succeeded, at the op of a replica that had yet to replay. `MinEndOp` prevents that.
- **`restore` refused an intact event log that was pruned before two forced quorums,** and advised `--allow-missing-events`. It took the
  second history's first checkpoint for the oldest.

## Limits that remain

- If only a minority has the replaced history, `tail --lost` names its last ops and fails. After a reboot those were up to 102 ops, which
  in one run held all 251 lost acknowledged requests.
- After a promotion, a client at a gateway that is cut off with the old region took 13 to 16 s to move, in three runs of six. Its timeout
  has doubled to 12 s by then.

## Errors of the checker

- A standby that has missed a promotion is refused if its log is longer than the fork's. The scenario had to empty it, like an old voter.
- A backup whose last op follows the fork is valid if the fork has inherited that op. The check now requires a refusal only if the backup has a
  listed lost change. The guarantees had said "refused after it", unlike the page on backups.
- Release 0.4 names no history to a ticketing client, and has no sequence in JSON.

**Not checked:** clients of 0.4 and of other languages, S3 and failing stores, a forced quorum beside standbys, lookups near a fork that may lose
requests, ticketing's changed rules during the upgrade, and real power loss.
