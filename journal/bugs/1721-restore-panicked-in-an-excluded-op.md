# 1721: A restore panicked in an op after its stop point

**Found by** a model-run test of [entry 1580](1580-stop-point-without-a-logged-digest.md), whose fix caused it.

**Symptom.** `restore --to-op N` of a library application ended with a stack trace if its build panics in op N+1, in 25 of 60 restores.

**Cause.** The check of the last results executes the excluded ops up to the next digest.

**Fix.** A panic there leaves the last results unchecked, which `restore` prints. The partly changed state is discarded and rebuilt.

**Test.** `TestRestoreStopsBeforeAPanicThatPrecedesTheNextDigest` panics without the fix.
