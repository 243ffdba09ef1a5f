# 512: The recorded claim of a dead process fences its successor (open)

**Found by** a model-run test of recovery, with five replicas. One peer recorded a claim, and both crashed. The successor drew a
lower generation and served. When that peer returned, the successor had to recover again, which a bare majority cannot do.

**No safe fix was found.** Nothing is lost, and service resumes when the other replicas return.

| Option | Verdict |
| --- | --- |
| Ignore a claim that never finished | The peer has the same record if the claim finished with the two absent replicas, and committed ops with them. |
| A finer time in the random bits | Safety needs those bits (entry 443), and a fast clock still wins. |
| Wait for the next unit of time before a claim | Every recovery would take up to 2 s longer, and a fast clock still wins. |

**Test.** `TestKnownBugRecordedClaimOfADeadProcessFencesItsSuccessor`.
