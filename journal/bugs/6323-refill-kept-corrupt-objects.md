# 6323: N-refill-4: the refill left corrupt objects in the store

**Found by:** A model-run test of the refill.

**Symptom.** `verify` failed for good while `status` was healthy.

**Cause.** Only a copy with the same name replaced an object, and a checkpoint that no op needs was not copied.

**Fix.** Once the store lacks no op, the replica deletes a damaged file whose ops other files of that store have, and a damaged checkpoint that has a second
copy there or follows from an earlier one. It first reads the replacements, and the object again. It keeps an object that nothing replaces, such as a file with
abandoned ops.

**Test:** `TestDamagedObjectIsDeletedOnlyOnceOthersReplaceIt`.

**Cost.** A replay that would have started at a deleted checkpoint starts at the one before it.
