# 1641: `verify` printed an op above 2^40

**Found by** a model-run test, as a lead. After a start had found the damage of entry 1363, `verify` said that the ops up to
about 1,099,511,627,776 were not recovered.

**Cause.** The metadata stores a loss of an unknown number of ops as the last known op plus `unknownLostOpCount`, and `verify` printed that sum.

**Fix.** It says that the number is unknown. No other message prints the stored value.

**Test.** `TestVerifyNamesNoOpAfterALossOfUnknownOps` failed before.
