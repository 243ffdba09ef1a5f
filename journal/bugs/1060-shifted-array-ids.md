# 1060: A build with shifted array IDs misread the state

**Found.** A model-run test of the library. A new array at the start of an `iota` block moved two others to the next ID.
After the upgrade an acknowledged balance of 250 read as 2, with a healthy status.

**Cause.** `CheckLayouts` compared each ID alone, so it saw two renames and an added array.

**Fix.** It refuses a checkpoint if an array has lost its field names and another of the same size has gained them. The
cost is that a build cannot rename the fields of an array and add its successor with the old names in one step.

**Test.** `TestCheckLayoutsRefusesAnArrayThatHasAnotherID`. The script now stops in its setup; an adapted copy showed the refusal.

## What that left open

Two arrays with the same length and fields could still exchange their IDs, until [entry 2072](../2072-array-names.md).
Such a build makes the same calls of `NewArray` as a correct one that only declares the two in another order. With no event
after the checkpoint, the store sees nothing else of either, so it cannot refuse one and accept the other.
