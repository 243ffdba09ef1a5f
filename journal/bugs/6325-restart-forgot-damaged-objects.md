# 6325: a restart forgot the damaged objects

**Found by:** A model-run review of the refill, as a lead; a unit test confirmed it.

**Symptom.** After a restart the status and the removal guard counted a corrupt object as a copy until the scrub reached it again.

**Cause.** The set was only in memory.

**Fix.** `damaged-objects.json` in the data directory holds it. An entry ends with the object's repair or deletion, or with the removal of its store.

A related lead was no bug: the refill copies no pins, but each cluster pins the inherited files of its own stores after every listing.
`TestRefillKeepsTheHistoryOfInheritedOps` now asserts that.

**Test:** `TestRestartKeepsTheDamagedObjectsUntilTheirRepair`.

**Cost.** One new file, which 0.5 ignores.
