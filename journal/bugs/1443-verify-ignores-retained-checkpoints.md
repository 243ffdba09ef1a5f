# 1443: `verify` ignored the retained checkpoints

**Found by** a model-run fault test. `verify` called a data directory intact although a `checkpoint-retained-*` file was corrupt.

**Cause.** It read only the latest checkpoint.

**Fix.** It reads each retained manifest, and every chunk once.

**Cost.** `verify` reads the chunks that only retained checkpoints use.

**Test.** `TestVerifyFindsACorruptRetainedCheckpoint` failed before, for a manifest and for a chunk.
