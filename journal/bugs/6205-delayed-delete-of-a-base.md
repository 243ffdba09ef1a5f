# 6205: A delayed deletion removed a prune's checkpoint (D11)

**Found by** a model-run test with a proxy that answered a `DELETE` with 504 and delivered it later.

**Cause.** The prune, and `archive import`, deleted a checkpoint's name before they created it. **Fix.** They create it under a name that the store lacks, verify it, and then delete the corrupt copies.

**Remains.** The uploader replaces a corrupt log file under its own name, which its content determines. A delayed deletion there leaves a gap that the next listing finds.

**Test.** `TestDelayedDeletionsOfAPruneKeepItsBase`. **Cost.** An import reads each copied checkpoint back.
