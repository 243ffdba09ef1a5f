# 9054: `tail --archive` continued in an abandoned fork without an op (rest of 8202)

**Found by** a model-run test of consensus and recovery.

**Effect.** Only its initiator had entered a promotion, and had archived the inherited ops under the fork's ID. The operator kept the other region. The command then called kept
events discarded and named an offset of the abandoned fork, so a reader that followed it lacked 40 of 60 events.

**Cause.** A fork was omitted only if its own logged lineage related it to the latest one, and a fork without an op has logged none.

**Fix.** The lineage of the latest fork suffices, if it starts before the other fork and is not inherited from it. An ancestor from before the catalog is therefore kept.

**Test.** `TestChainOmitsAReplacedForkWithoutAnOp`. **Cost.** None.
