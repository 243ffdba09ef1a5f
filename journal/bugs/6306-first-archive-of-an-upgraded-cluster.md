# 6306: U2: an upgraded ticketing cluster could not get its first archive

**Found by:** A model-run test of upgrades.

**Symptom.** After the first replica restarted with a store, `status` named the recycled ops as missing, the rolling restart stopped, and reads from `oldest`
failed.

**Cause.** The first store makes the earlier ops a gap only if the first op follows the start of the catalog, because an unrecorded store of 0.4 may have them.
Without an archive nothing ever raises the first op.

**Fix.** A replica without an archive records once, as a gap, that it has recycled the first ops. With that record, or if the log has recycled an op of the
catalog's time without any store, the replica proposes the gap before it adds the first store. Both use an existing edit, so no rule changes.

**Tests:** `TestFirstArchiveOfAnUpgradedRecycledLogNeedsNoConfirmation`.

**Cost.** `archive status` of such a cluster shows its recycled first ops as an accepted loss.
