# 1191: Two seats from a decomposed row label got `seat_not_found`

Found by a model-run test of the fix of [735](735-decomposed-names.md).

**Cause.** `checkSeatRanges` compared the requested row with the stored one byte by byte.

**Fix.** It compares their composed forms.

**Test.** `TestSeatRangeFromADecomposedRowStaysInItsRow` failed before the fix. The original case holds both seats.
