# 7012: A field that moved into a struct could take another array's ID

Found by a model-run test of 7405.

**Effect.** `counters` became `settled.counters` with a new ID, and the new `pending.counters` got the old one. A counter of 500 then read as 0.

**Cause.** Any name that ended with the saved one counted as kept, although two did.

**Fix.** Such a name counts only if no other new or changed array of that layout matches the saved name as well.

**Test.** The case "a wrapper type that is used twice" of `TestRenamedArrayCannotBeTakenForAnother`.

**Cost.** The correct version of that change needs two builds.
