# 7309: K23: a log never refilled the gap of a state transfer, nor more than 1 GiB

**Found by:** A model-run review of the refill.

**Symptom.** An event log without an archive stayed short on that replica until an operator erased it.

**Cause.** A refill is one segment and needs a sequence. The gap of a `Reset` has no free one, and lost files give only the last (3101).

**Fix.** Several segments may share a sequence, and are then ordered by their first op.

- A gap beyond one segment is filled in parts from its end, so the next op proves each, and a restart keeps them. A part names its own sequence as its predecessor's.
- The refill of a `Reset`'s gap takes the sequence of that segment, whose truncation then does not apply to it. Version 0.5 would order the two the other way and void
  the later ops, so this waits for rules version 5. It needs every op of the gap to be required, and an earlier segment or op 1.

| Not built | Why |
| --- | --- |
| Descending sequences for the parts | A lost file that is put back would come between them, and could revive replaced ops. |
| Rewriting the segment after the gap | Readers compare each record with the descriptor, and a crash would leave two files. |

The seeded tests found two mistakes of the first version: a gap that adjoins an earlier one must replace that segment too, and an erased file that was put back changed
its position at the next start.

**Tests:** `TestLogRefillsTheGapsOfStateTransfers`, `TestLostFilesBeyondOneSegmentAreRefilledInParts` (with a limit of 2,000 bytes instead of 1 GiB),
`TestRecycledPartOfARefillIsNoLoss`, `TestUpgradeFillsTheGapThatTheFifthReleaseHasLeftInALog`.

**Cost.** Up to 1 GiB is fetched twice to find the size of a part. If a later part is lost while the replica is stopped, it shows as corrupt records at the first read,
and not at the start. A replica that lacks the checkpoint before a gap, after a restore or `set-first-op`, must still be erased; `status` says so.
