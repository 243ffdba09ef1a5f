# 795: A field that left a map's key counted as a rename

**Found.** A model-run test of the library: `Iterate` gave 1 of 10 entries.

**Cause.** Layouts compared only offsets and types.

**Fix.** In a map, a field must also stay within `Key` or `Value`. Checkpoints already record that.

**Test.** `TestFieldCannotMoveBetweenKeyAndValue`. The rerun passes.
