# 9305: An undecided mismatch stops no unlogged read

**Found by** a model-run test of [9304](9304-disagreement-outlasted-its-cause.md). The build before that fix has it too.

**Effect.** Two of three replicas had different damage that changed no result, and the disk of the third had stalled. Reads still returned the damaged state 50 s and several checkpoints later.

**Cause.** `evaluateAgreement` counts the stalled replica as pending, so the comparison stays undecided.

**Fixed** by [10141](../10141-reads-of-a-contradicted-state.md).
