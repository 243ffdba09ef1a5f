# 9614: `revoke` of 0.5 reports "makes no progress" for an applied change (open)

**Found by** a model-run test of concurrent `credentials` commands of 0.5 and 0.6 on real processes.

**Symptom.** `revoke` of 0.5 exits with 1 and says that no node has answered. The nodes of 0.6 refuse the token all the same.

**Trigger.** It needs no concurrency: 0.6 revokes a node's key, as `member remove` does, and then commands of 0.5, 0.6 and 0.5 follow each other.

| Nodes | Concurrent commands | Revocations by 0.5 that failed |
| --- | --- | --- |
| 0.5 | 0.5 | 0 of 95 |
| 0.5 | 0.5 and 0.6, whose `member remove` these nodes did not allow | 0 of 32 |
| 0.6 | 0.5 | 0 of 105 |
| 0.6 | 0.5 and 0.6 | 33 of 43 |

**Cause**, by reading. Since [8900](8900-fifth-release-signed-as-the-copy.md) a node stops offering a change that names the copy of the authority once 0.6 has signed its content again.
0.5 still offers that change, never finds it among the node's IDs, and gives up after it has sent it twice. So 0.5 alone does not have this bug.

**Not fixed.** The upgrade guide already requires commands of 0.6 in that state. `credentials sync` of 0.6 succeeds.

**Test.** `TestKnownBugFifthReleaseReportsAnAppliedRevocationAsFailed`.
