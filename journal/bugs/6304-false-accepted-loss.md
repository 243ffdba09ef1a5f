# 6304: A12: the replacement of one store recorded a loss

**Found by:** A model-run test of the archive.

**Symptom.** After `archive remove PATH` with a store on each machine, ticketing showed "Accepted loss" for ops that two stores had.

**Cause.** The command removed the entries of all replicas. The first store that was added again, perhaps the empty one, then decided the start of the archive.

**Fix.** The command keeps each entry whose replica still finds its ID at that path.

**Tests:** `TestReplacementOfOneStoreAcceptsNoLoss`.

**Cost.** None.
