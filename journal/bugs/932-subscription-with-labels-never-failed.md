# 932: A TypeScript subscription with labels neither delivered nor failed

Found by a model-run test of the reader fixes. Without a majority it still ran after 70 s; with 2c04144 it failed after 32 s.
The label read now lasts 1 s (entry 773), so a progress line (entry 770) preceded each failure and restarted the client's timeout.

The progress lines during a batch now have `waiting`.

`TestProgressLinesContinueDuringABatch` expected the line without that field. It now expects the field, and failed before the
fix. The original case fails after 32 s.
