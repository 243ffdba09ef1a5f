# 7410: State outside the store was lost without an error (K43; partly open)

Found by a model-run test of the library.

**Effect.** A state machine kept a sum in a plain field. After a restart of all replicas at a checkpoint, it continued from zero.

**Failed attempt.** With the reflection of [2072](2072-array-names.md), a replica refused every field that can hold no array. That refused `examples/leases` for its field `now`, and the
event log for `loadedLineage`, which are both correct. This entry then argued that no fix exists, and an [independent check](7017-check-of-the-arguments.md) refuted that: the program can declare such fields.

**Fix.** Each state machine but ticketing's is searched when it is created. A field is accepted if it leads only to arrays and maps of the store, or has the tag `statestore:",derived"`.
The error names the others, functions included, since a closure can hold state. Version 0.5 ignores the tag, so a program can add it first.

**Tests.** `TestStateOutsideTheStoreIsRefused` and `TestCheckFieldsNamesEachFieldOutsideTheStore`.

**Cost.** A correct program of 0.5 with such a field does not start until it has the tag.

## Why no fix exists

This covers only what remains: a package variable, or a tag that is untrue (`TestKnownBugStateThatIsWronglyTaggedAsDerivedIsLost`). Go cannot list a program's variables at run time.
Take two machines that add each amount to one. The first returns it for a certain event, and the second only exports it as a statistic. On a log without that event they have the
same types, results, changes and arrays, before and after any restart or trial replay. Refusing both means refusing every program, since the log cannot see that the variable exists. For a tagged field it means
refusing every derived field, which is the failed attempt.
