# 513: One wrong bit in the file `application` refused the start

**Found by** a model-run test of recovery. `verify` called the directory intact, and the replica exited at every start.

**Cause.** The start trusted an optional file without a checksum.

**Fix.** Only the metadata's identity refuses a directory. The file words that error, and is otherwise rewritten.

**Test.** `TestCorruptApplicationFileIsRewritten` failed before. The original case passes.
