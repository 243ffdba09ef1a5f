# 507: Three losses that the assumptions exclude (open)

**Found by** a model-run review of the guarantees. Each is now shown by a scripted test of the protocol.

| Case | Why it stays | Test |
| --- | --- | --- |
| A machine is restored with its memory | The process and a lagging peer see what they see after a pause, from which they must resume. It also repeats nonces; fresh ones would not prevent the loss. | `TestKnownBugMachineRestoredWithItsMemoryForgetsAnOp` |
| An old process resumes beside another old disk | The two are a majority, and nothing of the later run has reached either. | `TestKnownBugResumedProcessBesideAnOldDiskForgetsAnOp` |
| After trust in an old disk, a state transfer replaces the only log with the lost ops | The peers have recycled the conflicting op. Detection needs the last op of every view in the replicated state, which was not built. | `TestKnownBugStateTransferReplacesADivergedLog` |

The third no longer follows the loss of a majority of the disks, since the returning disk has another history
([entry 502](502-history-after-a-lost-majority.md)).
