# 512: The recorded claim of a dead process fences its successor (open)

**Found by** a model-run test of recovery, with five replicas. One peer recorded a claim, and both crashed. The successor drew a
lower generation and served. When that peer returned, the successor had to recover again, which a bare majority cannot do.

Nothing is lost, and service resumes when the other replicas return.

**Test.** `TestKnownBugRecordedClaimOfADeadProcessFencesItsSuccessor`.

## Why it stays open

Replica 3 records a claim of replica 4, answers its poll, and crashes. The successor recovers from 0, 1 and 2. Then 1 and 2 fall silent, and 3 returns.
In one run the claimant is dead, and 1 and 2 are down. In the other it has resumed, finished its recovery with 1 and 2, and sells seats with them.
Replicas 0, 3 and the successor have the same inputs in both, and must not serve in the second.

If replica 3 has answered no poll, the runs differ. A fix for that part is left to try: each replica would sync that it has answered, and only
such a claim would fence. It changes the messages and the model, and was not built.

An attempt without a new message let a process claim only beside enough peers that had echoed its messages. With `IsPeerReachable` the test still
showed the bug. With `HasRecentEcho` its claim was never made, but neither were two that a recovery needs:
`TestEchoOfAnEarlierBootDoesNotBlockAReplacement` and `TestRecoveryKeepsItsPollWhenAPeerBecomesUnreachable` failed. A link that fails just after the
echo would also leave the same claim.

| Option | Verdict |
| --- | --- |
| Ignore a claim that never finished | The peer has the same record if the claim finished with the two absent replicas, and committed ops with them. |
| A finer time in the random bits | Safety needs those bits (entry 443), and a fast clock still wins. |
| Wait for the next unit of time before a claim | Every recovery would take up to 2 s longer, and a fast clock still wins. |
