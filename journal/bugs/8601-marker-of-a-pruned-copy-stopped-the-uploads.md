# 8601: The marker of a pruned copy stopped the uploads

**Found by** a model-run test of the operator's tools.

**Effect.** The archive was moved to a copy that `prune-archive --offline` had pruned, while the logs still had those ops. `status` was healthy, and `archive remove`
gave up the old store. Once the logs had recycled the ops, about 38,000 acknowledged events were gone.

**Cause.** The uploader and the recycling took any start marker for stored ops, while the checks counted on the uploader for every op of the log.
[6062](6062-marker-of-a-pruned-copy.md) and 6217 had corrected only the readers.

**Fix.** `findPrunedOp` lets a marker cover only the ops that the catalog has pruned or the log lacks. A replica that has not caught up, or lags behind the store,
still trusts it, so that it does not archive pruned ops again. The upload of checkpoints has the same limit.

**Test.** `TestOpsBeforeAMarkerThatTheCurrentCatalogLacksAreArchived`.

**Cost.** A cluster whose own archive was pruned with `--offline` uploads the ops that its logs still have again, until `archive set-first-op`.
