# 8953: An awaited checkpoint skipped the comparison of the unwritten chunks

Found by a model-run test of the fix of [8402](8402-damage-of-an-unwritten-chunk.md), on real processes.

**Effect.** A bit flipped in an unwritten chunk, and an import logged several checkpoint marks. The replica stored a confirmed checkpoint, and went on listing the wrong customer.

**Cause.** The next mark, a reload or a waiting peer ended the comparison, and nothing recorded that.

**Fix.** Only a cancellation ends it, and then the checkpoint is skipped.

**Test.** `TestAwaitedCheckpointHashesTheUnwrittenChunks`.

**Cost.** A reload, a state transfer or a peer that awaits a checkpoint also waits for one pass over the resident state. That was not measured.
