# A repeated import left staged seats blocked

Found by a model-run test of the import fixes. An import was killed while it enlarged a section to which `set-capacity`
had added seats. Its repetition left 11,520 seats blocked. 2c04144 left none.

Cause: Entry 738 attributes all blocks to an operator if a section has a free seat without a label.

Fix: The import labels the operator's seats before it stages any in that section. Cost: it writes those labels twice.

`TestInterruptedImportOfAnOperatorSectionIsCompleted` fails without the fix. The original case, rerun on real processes,
no longer shows the bug.
