# 1502: `restore` ignored the continuation marker of a later history

**Found by** a model-run check of entry 1421. A cluster returned from a lost majority with another `archive_directory`, and sold 5
seats. `verify` and `restore` with the first directory exited with 0, and the seats were free.

**Cause.** The successor history had marked the first directory, but the listing dropped a history without archive files.

**Fix.** Such a marker counts as a later history, unless the IDs show that it is that of a predecessor.

**Cost.** The marker does not show that its history is an ancestor by a restore. The operator then passes `--history`.

**Tests.** `TestHistoryWithOnlyAContinuationMarkerIsReported` fails without the fix. The original case passes on real processes.
