# A manifest of 64 MiB took 5 GiB (X2)

**Found by** a model-run test of overload and bad input.

**Symptom.** A dry run with one line of commas took 4 to 5 GiB in the node.

**Cause.** `encoding/csv` keeps about 40 bytes per cell, and nothing bounded a record.

**Fix.** A record has at most 16,384 cells, and the reader's input ends within a much larger one. A limit per line would not do, because a quoted
line break continues a record. Noting the columns without a header was quadratic, and is now linear.

**Tests.** `TestRecordWithTooManyCellsIsRefused`, `TestReaderStopsWithinARecordWithTooManyCells`. **Cost.** That limit.
