# 146: The start of a subscription

## Problem

With `StartOldest` the client asked a replica for a stream `from=oldest`. Any replica answers that, with whatever it has. So each
fallback to another replica could omit changes without an error, and a replica without changes made `StopsAtEnd` wait for ever
([entry 142](../checks/142-rare-failures.md)).

## Attempts

| Attempt | What an independent review found, with mock replicas |
| --- | --- |
| End when no replica has a change | A busy replica, or one missed poll, still led to a shorter history ([entry 143](../checks/143-final-promise-check.md)). |
| Use only the replicas with the longest reported history | A failed second poll set the end to op 0, and a replica at op 0 excluded all others. |
| Ignore replicas without changes | A history that shrank between the poll and the stream, and a restart that reported op 0 once ([entry 145](../checks/145-repeated-promise-check.md)) |
| Resolve the start to an op in `Subscribe` | Those cases pass. But my extra polls were skipped at op 1, marked a lagging replica as stalled, and waited for a silent one until the op had aged out ([entry 147](../checks/147-last-promise-check.md)). |
| The same, with status calls that are not polls and go only to the replicas concerned | Three defects that were there from the start ([entry 148](../checks/148-release-promise-check.md)): a replica that had missed one poll was left out of the second resolution, an expired context did not fail `Subscribe`, and a backup below the end was waited for without a timeout. |
| The same with those three fixed | A replica that reported op 0 during the second resolution was left out ([entry 149](../checks/149-promise-check-of-the-release.md)). |
| **The same, without a second resolution while the op of a replica has fallen** | That case now ends with `ErrOffsetNotRetained`. |

A stream from a fixed op is complete or fails, which the client already enforced for every other start. I had rejected that at first, because
the op can age out before the stream begins. The client now resolves it again, but only if every replica that had it answers 410 and nothing was delivered.
The first three patches were wasted.

## What stays

- A replica that misses two polls in `Subscribe` does not count, so its longer or later history is not delivered.
- If only a stalled replica has the oldest change and needs over a second for its first block, the subscription fails after `Timeout`.
- If the oldest change ages out and a replica fails or restarts, both between `Subscribe` and the first stream, the subscription fails.
  That replica might have had the longest history, so the error is deliberate.
