# An import unblocked unlabeled seats that an operator had blocked

Found by a model-written code review. Seats that were blocked by index went on sale when an import labeled them.

Cause: Every blocked seat without a label counted as one that an interrupted import had staged.

Fix: An import blocks every seat that it adds. So if a section has an unblocked seat without a label, its blocks are
kept and counted in the report.

Open: if the operator has blocked all unlabeled seats of a section, its state equals that after an interrupted import,
and they go on sale (`TestKnownBugImportUnblocksWhollyBlockedUnlabeledSeats`). A complete fix must store the origin of
each block.

Tests that fail without the fix: `TestImportKeepsOperatorBlocksOfUnlabeledSeats`. It was not run on real processes.
