# 505: A copy or a process from before a trust serves again (open)

**Found by** a model-run test of recovery. Replica 0 sealed its directory with witness 1, which crashed. Replica 0 was trusted and
sold a seat with replica 2. Later a snapshot of the sealed directory started beside the witness, and they sold the seat again:
`TestKnownBugWitnessAcceptsACopyOfATrustedSeal`.

The fencing model has the same loss at the bounds `5,5,1`, with a second process that is paused in its recovery during the trust:
`TestKnownBugProcessFromBeforeATrustServesWithUninformedPeers`. Of the six sequences of faults that failed there,
[entry 968](968-six-faults.md) has fixed four. The other two differ only in whether the copy resumes or restarts.

**Cause.** With 3 or 5 replicas, the peers that are absent at a trust form a majority with a second instance of the trusted replica.

## Why it stays open

| Run | Required outcome |
| --- | --- |
| Replica 0 seals its directory with witness 1, which restarts. Replica 0 starts, and 2 is down. | 0 and 1 serve: a seal needs only its witnesses. |
| The same, but in between a copy of the directory was trusted and sold a seat with 2. | 0 and 1 must not serve. |

The directory of 0 and the state of 1 were written before the runs differ, and no message of the copy or of 2 reaches them. So they have
the same inputs in both. That holds for a paused process in place of the directory, and whatever the trust writes, also a new history.

The other side cannot refuse either. The trusted replica and 2 have the same inputs whether 1 and the copy are destroyed, which is the
case that the command exists for, or only absent. So the runbook has the operator delete the copies and stop the other processes.
