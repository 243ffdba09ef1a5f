# 4020: An independent check of membership and joined gateways

`test/promises` now changes the members under faults, and doubles and halves the gateways. No run had a wrong answer or lost a request.

| Finding | Fix |
| --- | --- |
| **Replacing the voters dropped the retained log** of a ticketing cluster without an archive, and with it the feed's offsets. Each learner took the latest checkpoint, because two voters had the log. It takes a log of over two checkpoint intervals. | Without an archive a learner copies the log. `member remove` refuses the last running holders. A refusal alone would have left no way to replace them. |
| An erased voter ignored a longer log on a learner, so the remedy that `status` names had no effect. | Learners count for the oldest op. |
| `member add HOST` added a second learner when it was repeated after it had taken effect. It accepted `HOST:PORT`, which used up an index. | It recognizes the repetition, and refuses the port. |
| The simulator excused any verified replica that became unconfirmed, also without a change. | Only a provisional verification is excused. Convergence requires every member to be verified. |

With fixed members, the simulator's other per-epoch checks equal the earlier ones. Its operator forces a quorum only in the latest epoch.

By hand, these behaved as the manual says: forced quorums after a change, also when only learners had the log; concurrent additions and
stale cluster files; replacing all voters of an event log, without an archive and with each kind; and joined gateways through
pauses, a lost majority and the removal of their `--join` replicas.

The first `scale_gateways` was wrong. In two long runs it killed the clients' last configured addresses within a second of the join,
which is before the manual promises the new list. In that case alone it now waits 3 s.
