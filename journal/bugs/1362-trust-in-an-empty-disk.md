# 1362: A trusted empty disk serves with a resumed process of another replica (open)

**Found by** the fencing model, once it trusted empty disks too. Such a trust needs a claim that a majority has recorded, and keeps the history only
if the empty disk and the silent peers are no majority.

| Replicas, faults, replicas hit | Result |
| --- | --- |
| `3,4,2`, `3,5,1`, `4,3,3`, `4,4,2`, `5,3,2`, `5,4,1`, `6,3,2` | No violation |
| Five replicas and the trace below, without the rule for a new history | A violation |
| Six replicas and the trace below | A violation, which the protocol's code has too |

1. Replica 2 pauses. Its replacement recovers from 0, 1 and 3, and commits an op with them.
2. The disk of 0 is erased, 1 and 3 go down, and the old process of 2 resumes beside 4 and 5, which have missed all that.
3. The operator trusts the empty disk. Three of six disks are no majority, so the four serve the same history without the op.

**Cause.** Trust waives the reply of the primary, which six replicas need ([entry 266](266-fencing-model-bounds.md)).

**Tests.** `TestGenerationModelWithTrustInEmptyDisks` and `TestKnownBugTrustedEmptyDiskServesWithAResumedProcess`. It was not run on real processes.

## Why it stays open

If replica 2 was never replaced, the four have the same disks and messages, and must serve after the trust. So no rule saves the op. A new history
at half of the disks would only announce the loss, and would end the consumers' offsets in the harmless run too.
