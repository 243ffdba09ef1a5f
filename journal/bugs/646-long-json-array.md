# 646: A body of 127 KiB took 44 MiB

Found by a model-run test of the HTTP API, the commands and the access rules. 60 concurrent bodies with 43,000 empty
events raised the primary's memory by 2,650 MiB and caused a view change.

**Cause.** The array was decoded before its length was checked.

**Fix.** A scan before the decoding refuses any array of more than 128 elements, for every route.

**Cost.** One more scan of a body with at least 128 commas.

**Test.** `TestLongArrayIsRefusedBeforeItIsDecoded`. In a rerun on real processes the memory rose by 59 MiB, with no
view change.
