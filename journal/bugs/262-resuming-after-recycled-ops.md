# 262: Resuming after recycled ops without changes

## Problem

`tail --after` starts in the op of the consumer's last change. Lookups and rejected requests recycle that op without adding a
change. The consumer had missed nothing, but was sent to a snapshot, which omits the later sales and refunds.
`TestTailResumesIfOnlyOpsWithoutLaterChangesAreRecycled` failed with "op 5 is not retained: the changes start at op 1032".

## Options

| Option | Verdict |
| --- | --- |
| Mark the last change of an op, and resume at the next op | The next op is recycled too. |
| Print progress lines | It changes the output, and does not help a stopped consumer. |
| Keep the last change's position in the replicated state | It needs a count on the execution path, and says nothing about a recording that is older than the oldest checkpoint. |
| **Each replica keeps the ranges without changes** | Chosen. It serves saved offsets and Go consumers too, and runs on the encoder's goroutine. |

A range matters only if it leads to an op that can become the oldest one: the start of a page or file, or the op after a
checkpoint. The others are pruned. The rest is stored every 10 s and at a stop, with a checksum that includes the history ID.
After a crash, up to 4 MiB of the recording extends it. A missing range refuses an offset, and never skips a change.

Ops without changes no longer count towards the end of an unconsumed recording. The client asks only after a 410, so the
stream's format is unchanged.

## Wrong guess

The first version took ranges only from the recording. A first `tail` gets its changes from a replay, so the range began after
the consumer's offset, and the test still failed. Replays now add their ranges (`TestRangeStartsAtAChangeBeforeTheRecording`).
`TestRecycledOffsetIsLostOnlyIfALaterChangeIsRecycled` compares every offset with a reference execution, across power losses.
