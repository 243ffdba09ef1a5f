# 882: A later history without archive files was ignored

**Found by** a model-run check of the backup fixes. The `*.archive` files of a restored cluster were missing beside
their end markers. `restore` and `verify` exited with 0, without its sale.

**Cause.** The listing dropped a history without files.

**Fix.** Both fail and name it. `--history` or `--to-op` restores without it.

**Cost.** An operator who deletes an obsolete history must delete its markers too.

**Test.** `TestHistoryWithOnlyEndMarkersIsReported` failed before the fix. The case passes on real processes.
