# 6324: N-refill-5: the refill filled a volume, and archiving to it stopped

**Found by:** A model-run test of the refill. The fix of 6300 had caused it.

**Symptom.** A store that 0.5 had added later had no room for the whole archive. The first upgraded replica filled it, all uploads failed, and the rolling
upgrade stopped.

**Cause.** The refill took any free space.

**Fix.** It leaves a quarter of the volume, up to 4 GiB, and the status names that as the reason for the lacking ops. A bucket has no size to measure. The
upgrade has a new step: enlarge such a store, or prune.

**Test:** `TestRefillLeavesTheReservedSpaceToNewOps`.

**Cost.** A store with less free space gets no earlier ops, also not in place of a corrupt object. One that is too small still loses its other free space.
