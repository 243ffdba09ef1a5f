# A capacity increase kept staged seats blocked

Found by a model-written review of the import fixes. If `set-capacity` enlarged a section between an interrupted import
and its repetition, the staged seats stayed blocked.

Cause: The first fix of entry 738 took that state for one in which an operator had blocked unlabeled seats.

Fix: The state records the origin of the block (738).

Test that fails without the fix: `TestRepeatedImportUnblocksOnlyStagedSeats`.
