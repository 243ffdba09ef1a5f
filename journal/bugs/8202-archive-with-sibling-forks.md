# 8202: `tail --archive` refused a store with sibling forks

**Found by** a model-run test of consensus and recovery.

**Symptom.** After a fork was given up for another fork of its parent, `tail --archive` exited with 1 ("has 3 histories"). With an offset of the parent, it
took the abandoned fork as a continuation too.

**Cause.** The chain required every history to continue the one before it.

**Fix.** The chain and the continuations omit each fork that the latest one has replaced and, by its logged catalog, does not continue. An offset of such a fork still reads it.

**Tests.** `TestArchiveOmitsAForkThatItsSiblingHasReplaced`, `TestChainOmitsAForkThatItsSiblingHasReplaced`. **Cost.** None.
