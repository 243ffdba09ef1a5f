# 480: Replicas without an agreeing majority

**Problem.** A replica exited when two peers had the same other state hash. That rule had two faults.

- A state machine that reads the clock gives each replica its own hash. Nobody was outvoted, and answers depended on the
  primary.
- With four to six replicas, two with the same wrong state made a correct majority exit. At two against two, all four
  exited and told the operator to erase their directories.

**Rule.** Each replica keeps the hashes of the last 16 checkpoints, because peers finish at different times and report only
their latest one. The latest checkpoint with one of these results decides:

| Hashes at one op | This replica |
| --- | --- |
| A majority has its hash | Answers |
| A majority has another | Exits once a majority can vote without it. Until then, as in the last row. |
| They differ, and none reaches a majority even with the live replicas that have not reported | Creates no prepare and serves no state read |
| A larger group has another, and may become a majority | The same, and it steps down as primary |

| Rejected | Why |
| --- | --- |
| All replicas exit | A supervisor restarts them, and status and backup need a running process. |
| Step down also without a possible majority | Views would change for ever. A backup and the recovery of an empty replica need a primary. |
| Count stopped replicas as possible agreement | Of three that differ, the first two would serve again after a restart. A marker file would prevent that, but needs a command to clear it. |

The cost: if one of three replicas is down and the other two differ, they wait for the third.

**Limits.** Requests between the error and the next compared checkpoint are answered. The hashes are in memory, so replicas
whose latest checkpoints are at different ops answer after a restart until they share one. The feed keeps serving the
changes from before the stop.

**Tests.** `TestRestoreAfterDisagreementKeepsTheLog` timed out on the old code, which never reported the stop.
`TestRebuildingEachReplicaEndsDisagreement` found a fault in the first version of the rule: the second rebuilt replica
outvoted the third before its own recovery had ended, and that recovery needed the third. It also found that a mismatch
stayed in the status until a restart. It now ends when the two replicas agree again.
`TestAgreementOfReplica0` covers one to six replicas.
