# 267: Probation only for a measured predecessor

## Problem

A successor of a slow primary keeps its role for 30 s if it is slow from its start (entry 206). `TestSlowPrimaryLosesItsRole` met
that probation on a cluster's first primary, and its CPU case timed out after 60 s on a busy machine.

| Cause | Change | Simulator test that failed before |
| --- | --- | --- |
| A replica without a majority reports the failure timeout as its estimate. After a start, the first primary took that for a slow predecessor. | An estimate of at least the failure timeout starts no probation. | `TestFirstPrimaryIsNotOnProbation`, 12 of 12 seeds |
| The 30 s were 3,000 ticks. A process that is paused for 250 of 350 ms needs about 95 s for them, which is the timeout. | The monotonic clock measures them. | `TestProbationOfAStutteringPrimaryEndsAfterThirtySeconds` |
| A hand-over for a few ms of contention protected a successor that was slow by any amount. | Probation covers only a latency that is not clearly above the predecessor's. | `TestSuccessorThatIsClearlySlowerThanItsPredecessorHandsOver` |

The last change cannot cause flapping: each further hand-over during a probation needs more than twice the latency.

Exempting only a log without ops was not built, because a restart of the whole cluster has the same estimates.

## Measurements

Both versions ran the test at once on the same two busy cores. On 2924e55, 3 of 24 cases took 37 to 44 s. Now the longest of 60 took
16 s, in a round in which the release's other cases took 15 s.
