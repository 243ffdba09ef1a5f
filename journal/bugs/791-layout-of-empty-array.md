# 791: A changed capacity of an empty map was accepted

**Found.** A model-run test of the library: 100 of 500 acknowledged entries remained after an upgrade and after a
restore.

**Cause.** `CheckLayouts` skipped an array that was all zero in the checkpoint, although the log after it wrote there.

**Fix.** Every recorded layout is compared. An array that no checkpoint has recorded yet has no layout; there the digest
of the results (792) detects a change that alters a result. An all-zero array may still be removed, which the revert of
an upgrade needs.

**Test.** `TestCheckLayoutsComparesAnAllZeroArray`. `loadLeases` had expected the old behavior. In the rerun the build
is refused.
