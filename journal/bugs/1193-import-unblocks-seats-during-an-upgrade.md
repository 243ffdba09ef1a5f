# 1193: During an upgrade, an import put an operator's blocked seat on sale

Found by a model-run test of the fix of [738](738-operator-blocks-of-unlabeled-seats.md), with one replica of 2c04144. That release has
the bug too.

**Cause.** Only rules version 3 records the origin of a block, and that fix had removed the inference for all rules.

**Fix.** Under older rules, a section with an unblocked seat without a label keeps its blocks.

**Cost.** Under those rules, the seats that an interrupted import has added to such a section stay blocked too. The report counts them.

**Test.** `TestImportUnderRulesVersion2KeepsAnOperatorBlock` failed before the fix. The original case keeps the block.

## Why it stays open

Under version 2, an operator who adds seats and blocks them all leaves the same state as an interrupted import. The next import must
keep the former blocked and unblock the latter. Before the upgrade it unblocks both
(`TestKnownBugImportUnderRulesVersion2UnblocksWhollyBlockedSeats`), and afterwards neither
(`TestKnownBugImportRepeatedAfterTheUpgradeLeavesSeatsBlocked`).
