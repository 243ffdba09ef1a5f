# An import unblocked unlabeled seats that an operator had blocked

Found by a model-written code review. Seats that were blocked by index went on sale when an import labeled them.

Cause: Every blocked seat without a label counted as one that an interrupted import had staged.

Fix: From rules version 3 the state records that an import has blocked a seat without a label, in the seat's unused
label index. Any other block removes the mark. An import unblocks only marked seats.

Failed attempt: Inferring the origin from the section's other seats. A section that an operator had blocked wholly then
looked staged, and an enlarged one did not (747).

Cost: Seats that an import staged before rules version 3 have no mark, so they stay blocked if it is repeated after the
upgrade. The report counts them.

Tests that fail without the fix: `TestImportKeepsOperatorBlocksOfUnlabeledSeats`,
`TestImportKeepsAWhollyBlockedOperatorSection`.
