# 809: Execution waited for a stalled checkpoint writer

**Found.** A model-run review of the journal (032).

**Cause.** Once the copy buffer and the undo log were full, at 256 MiB each, the writer waited until every chunk was copied.
A fix must abandon that checkpoint, and still let a later one complete.

| Option | Verdict |
| --- | --- |
| Always abandon at 256 MiB | A disk that is merely slow completes no checkpoint until the log is full. |
| Wait after several abandoned snapshots | A stall during that snapshot stops execution again. |
| Never limit the undo log | An entry takes 16 bytes or more, so a stall could cost several times the state's memory. |
| **Abandon, and allow each snapshot twice what the last one used, up to 2 GiB** | Chosen. It needs no timer and no wait, and a single stall takes no more memory than before. |

A disk that needs more than 2 GiB of undo log completes its checkpoint when the load falls, at the latest when a full log refuses requests.
The limit now also holds before the reader has started, where the undo log grew without a bound.

**Tests.** `TestWriterDoesNotWaitForAStalledSnapshotReader` and `TestUndoLogLimitFollowsThePreviousSnapshot`.
