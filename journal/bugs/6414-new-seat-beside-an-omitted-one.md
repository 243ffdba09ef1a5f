# A new seat was adjacent to a seat of another row (N-core-4)

**Found by** a model-run test of the core and of imports.

**Symptom.** An interrupted import left indexes without labels. Another file's row filled them, and best available paired its last seat with
an omitted seat of another row.

**Cause.** The import set a gap before an omitted seat only if the file's next seat was the new seat's neighbor, so never at the end of a row.

**Fix.** It sets a gap before each omitted seat whose preceding index is new.

**Test.** `TestNewSeatIsNotAdjacentToAnOmittedSeatAtTheNextIndex`. **Cost.** None. Seats that were joined before need `aisle_before=yes`.
