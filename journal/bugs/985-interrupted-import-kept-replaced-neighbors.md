# 985: A repeated import kept replaced neighbors adjacent

**Found by** a model-run check of entry 743. An operator had enlarged a section, and a manifest added seat 2 between the adjacent
seats 1 and 3. The import was killed and repeated. Best available then held 1 and 3 as neighbors; with the command of 2c04144 it did not.

**Cause.** Entry 743 labels the operator's seats before the gaps that they imply are written. The repetition no longer sees them as new.

**Fix.** Those gaps precede the labels. **Cost.** Such an import writes them twice.

**Test.** `TestInterruptedImportSeparatesTheNeighborsOfAnOperatorSeat` failed before. The original case passes on real processes.
